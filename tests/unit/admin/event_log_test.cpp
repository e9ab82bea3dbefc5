#include <gmock/gmock.h>

#include "admin/events/event_query.h"
#include "admin/events/event_recorder.h"
#include "catalog/catalog_size.h"
#include "catalog/event_log_edits.h"
#include "catalog/volume_deletion.h"
#include "support/simulation.h"

namespace vdarray {
namespace {

using testing::ElementsAre;
using testing::Field;
using testing::HasSubstr;

ArrayEvent make_request_event(EventKind kind, std::string description, std::string address = "192.0.2.1") {
    return {.kind = kind, .address = std::move(address), .description = std::move(description)};
}

class EventLogTest : public testing::Test {
protected:
    struct RecordingController {
        RecordingController(const Runtime& runtime, const CatalogAccess& access)
            : archive(runtime, access), recorder(runtime, 0, access, archive) {}

        EventArchive archive;
        EventRecorder recorder;
    };

    EventLogTest() { restart_controller(); }

    void restart_controller() { controller.emplace(simulation.get_runtime(), access); }

    Task<Result<CatalogSnapshot>> update_catalog(CatalogUpdate update) {
        co_await sleep_for(is_catalog_online ? 2ms : 3s);
        if (!is_catalog_online) co_return absl::UnavailableError("the catalog is offline");
        auto updated = std::make_shared<Catalog>(*catalog);
        CO_RETURN_IF_ERROR(update(*updated));
        EXPECT_LE(encode(updated->event_log).size(), kMaxEventLogSize);
        ++updated->version;
        CO_RETURN_IF_ERROR(check_catalog_size(*updated, encode_catalog(*updated).size(), *catalog));
        catalog = updated;
        if (simulation.get_runtime().random.generate_fraction() < lost_reply_probability)
            co_return absl::UnavailableError("no reply");
        co_return catalog;
    }

    Status record_change(const std::string& description) {
        auto change = simulation.run_task(
            controller->recorder.start_change(make_request_event(EventKind::kChange, description), false));
        RETURN_IF_ERROR(change.status());
        change->result = "ok";
        simulation.run_task(controller->recorder.finish_change(*change));
        return {};
    }

    void record_large_changes(int count) {
        for (int index = 0; index < count; ++index) ASSERT_TRUE(record_change(std::string(4 * kKiB, 'x')).ok());
        simulation.run_for(5s);
    }

    // Volumes with NBD generations take `size` bytes in format version 3.
    void load_version3_catalog(size_t size) {
        Catalog stored{.array_id = 1, .shard_count = 1};
        Volume volume{.name = "volume"};
        for (int index = 0; index < 32; ++index) volume.client_generations[fmt::format("{:048}", index)] = 1;
        const size_t volume_count = (size - encode(stored, 3).size()) / (sizeof(VolumeId) + encode(volume, 3).size());
        while (stored.volumes.size() < volume_count) {
            volume.id = stored.next_volume_id++;
            stored.volumes[volume.id] = volume;
        }
        stored.bucket_locations[0].resize(size - encode(stored, 3).size());
        catalog = std::make_shared<Catalog>(decode<Catalog>(encode(stored, 3), 3).value());
    }

    // Joins all pages. An event that was stored again after a lost reply can be on two of them.
    EventPage search_log(EventQuery query = {}) {
        EventPage result;
        std::set<uint64_t> ids;
        do {
            EventPage page = simulation.run_task(search_events(controller->archive, catalog, {}, query));
            std::ranges::copy_if(page.events, std::back_inserter(result.events),
                                 [&](const ArrayEvent& event) { return ids.insert(event.id).second; });
            std::ranges::move(page.errors, std::back_inserter(result.errors));
            query.page = page.next_page;
        } while (query.page);
        return result;
    }

    Simulation simulation;
    CatalogSnapshot catalog = std::make_shared<Catalog>(Catalog{.array_id = 1});
    bool is_catalog_online = true;
    double lost_reply_probability = 0;
    const CatalogAccess access{[this] { return catalog; }, std::bind_front(&EventLogTest::update_catalog, this)};
    std::optional<RecordingController> controller;
};

TEST_F(EventLogTest, ChangeThatACrashInterruptsHasARecordWithoutAResult) {
    ASSERT_TRUE(
        simulation.run_task(controller->recorder.start_change(make_request_event(EventKind::kChange, "delete"), false))
            .ok());
    restart_controller();
    simulation.run_for(15min);
    record_large_changes(10);
    const ArrayEvent event = search_log().events.back();
    EXPECT_EQ(event.description, "delete");
    EXPECT_EQ(event.result, "");
    EXPECT_EQ(std::ranges::count(catalog->event_log.unsealed_events, event.id, &ArrayEvent::id), 0);
}

TEST_F(EventLogTest, OnlyARecoveryStartsWhileTheCatalogIsOffline) {
    is_catalog_online = false;
    EXPECT_THAT(get_message(record_change("delete")), HasSubstr("nothing was changed"));
    EXPECT_TRUE(
        simulation.run_task(controller->recorder.start_change(make_request_event(EventKind::kChange, "force"), true))
            .ok());
    for (size_t index = 0; index < 2 * EventRecorder::kMaxPendingCount; ++index) {
        controller->recorder.record_event({.kind = EventKind::kRefill, .description = "refill"});
    }
    is_catalog_online = true;
    simulation.run_for(1min);
    EXPECT_THAT(search_log({.kinds = {EventKind::kChange}}).events,
                ElementsAre(Field(&ArrayEvent::description, "force")));
    EXPECT_THAT(search_log({.kinds = {EventKind::kFailure}}).events,
                ElementsAre(Field(&ArrayEvent::description, HasSubstr("1001 events could not be stored"))));
}

TEST_F(EventLogTest, EachChangeIsListedOnceDespiteLostRepliesAndTwoUploaders) {
    const RecordingController peer(simulation.get_runtime(), access);
    lost_reply_probability = 0.2;
    simulation.get_bucket().faults = {
        .error_probability = 0.1, .lost_reply_probability = 0.1, .late_effect_probability = 0.1};
    std::multiset<std::string> expected;
    for (int index = 0; index < 2000; ++index) {
        const std::string description = fmt::format("{:1000}", index);
        if (record_change(description).ok()) expected.insert(description + "ok");
    }
    simulation.get_bucket().faults = {};
    simulation.run_for(1min);
    restart_controller();
    std::multiset<std::string> listed;
    for (const ArrayEvent& event : search_log().events) listed.insert(event.description + event.result);
    EXPECT_GT(catalog->event_log.archived_batch_count, 20);
    EXPECT_TRUE(listed == expected);
}

TEST_F(EventLogTest, HourOfRefusalsDuringABucketOutageLeavesRoomForChanges) {
    simulation.get_bucket().faults.is_unreachable = true;
    constexpr uint64_t kRefusalCount = 36'000;
    for (uint64_t index = 0; index < kRefusalCount; ++index) {
        simulation.run_task(controller->recorder.record_refusal(make_request_event(
            EventKind::kRefusal, fmt::format("{:360}", index), fmt::format("192.0.2.{}", index % 200))));
        simulation.run_for(100ms);
    }
    for (int index = 0; index < 300; ++index) ASSERT_TRUE(record_change(fmt::format("{:100}", index)).ok());
    simulation.get_bucket().faults = {};
    simulation.run_for(15min);
    const std::vector<ArrayEvent> refusals = search_log({.kinds = {EventKind::kRefusal}}).events;
    uint64_t count = 0;
    for (const ArrayEvent& event : refusals) count += event.count;
    EXPECT_EQ(count, kRefusalCount);
    EXPECT_LE(refusals.size(), 7 * (RefusalLimiter::kMaxDetailCount + RefusalLimiter::kMaxSummaryCount + 1));
}

TEST_F(EventLogTest, FullCatalogOfFormatVersion3RecordsItsDeletions) {
    for (const size_t size : {kMaxProvisionedCatalogSize, kMaxCatalogSize}) {
        load_version3_catalog(size);
        for (const VolumeId id : {1, 2, 3}) {
            ASSERT_EQ(record_change("delete"), Status());
            const CatalogUpdate update = [id](Catalog& updated) {
                delete_volume(updated, id, /*time_ms=*/1);
                return Status();
            };
            ASSERT_EQ(simulation.run_task(update_catalog(update)).status(), Status());
        }
        EXPECT_EQ(search_log().events.size(), 3);
    }
}

TEST_F(EventLogTest, FullLogInAFullyProvisionedCatalogLeavesRoomForNbdGenerations) {
    load_version3_catalog(kMaxProvisionedCatalogSize);
    simulation.get_bucket().faults.is_unreachable = true;
    while (record_change(std::string(4 * kKiB, 'x')).ok()) continue;
    const CatalogUpdate update = [](Catalog& updated) {
        for (auto& [id, volume] : updated.volumes) volume.client_generations[std::string(48, 'x')] = 1;
        return Status();
    };
    EXPECT_EQ(simulation.run_task(update_catalog(update)).status(), Status());
}

TEST_F(EventLogTest, RecoveryIsDurableAtOnceWhileOtherChangesAreRefused) {
    simulation.get_bucket().faults.is_unreachable = true;
    while (record_change("create").ok()) continue;
    ASSERT_TRUE(
        simulation.run_task(controller->recorder.start_change(make_request_event(EventKind::kChange, "revoke"), true))
            .ok());
    restart_controller();
    EXPECT_EQ(search_log().events.front().description, "revoke");
}

// Expected failure: see journal/audit-records-beyond-the-reserve.md.
TEST_F(EventLogTest, ExpectedFailureEveryRecoveryInABucketOutageSurvivesARestart) {
    simulation.get_bucket().faults.is_unreachable = true;
    while (record_change("create").ok()) continue;
    for (int index = 0; index <= 15; ++index) {
        const ArrayEvent event = make_request_event(EventKind::kChange, fmt::format("revoke {:<4000}", index));
        ASSERT_TRUE(simulation.run_task(controller->recorder.start_change(event, true)).ok());
    }
    restart_controller();
    const std::string description = search_log().events.front().description;
    EXPECT_TRUE(description.starts_with("revoke ") && !description.starts_with("revoke 15"));
}

TEST_F(EventLogTest, RepeatedRefusalsShareACatalogUpdate) {
    for (int index = 0; index < 6000; ++index) {
        simulation.run_task(controller->recorder.record_refusal(make_request_event(EventKind::kRefusal, "delete")));
        simulation.run_for(10ms);
    }
    EXPECT_LE(catalog->version, 15);
}

TEST_F(EventLogTest, StateThatBothControllersReportIsListedOnce) {
    RecordingController peer(simulation.get_runtime(), access);
    for (EventRecorder* recorder : {&controller->recorder, &peer.recorder}) {
        recorder->record_event({.kind = EventKind::kFailure}, StateChange{"drive-00", "down"});
    }
    simulation.run_for(1s);
    EXPECT_EQ(search_log().events.size(), 1);
}

TEST_F(EventLogTest, SearchNamesMissingAndCorruptBatchesAndAnOutage) {
    record_large_changes(20);
    SimulatedBucket::Objects& objects = simulation.get_bucket().objects;
    objects.erase("0000000000000001/events/0000000000000001");
    Buffer& object = objects.at("0000000000000001/events/0000000000000002");
    for (const size_t half_offset : {size_t{0}, object.size() / 2}) object.data()[half_offset + 100] ^= 1;
    EXPECT_THAT(search_log().errors, ElementsAre(HasSubstr("2 is corrupt"), HasSubstr("1 is missing")));
    restart_controller();
    simulation.get_bucket().faults.is_unreachable = true;
    EXPECT_THAT(search_log().errors, ElementsAre(HasSubstr("older events cannot be read")));
}

TEST_F(EventLogTest, SearchForAPeriodSkipsOlderBatches) {
    record_large_changes(200);
    simulation.run_for(1h);
    const uint64_t start_time_ms = simulation.get_executor().get_unix_time_ms();
    record_large_changes(10);
    simulation.get_bucket().objects.erase(simulation.get_bucket().objects.begin());
    const EventPage result = search_log({.start_time_ms = start_time_ms});
    EXPECT_EQ(result.events.size(), 10);
    EXPECT_TRUE(result.errors.empty());
}

TEST_F(EventLogTest, RestoredArrayCopiesTheBatchesThatItsSourceHadNotCopied) {
    record_large_changes(20);
    auto restored = std::make_shared<Catalog>(*catalog);
    restored->restore.needed_source_ids = {std::exchange(restored->array_id, 3)};
    restored->event_log.source_id = 2;
    catalog = restored;
    restart_controller();
    record_large_changes(10);
    ASSERT_EQ(catalog->event_log.source_id, 0);
    std::erase_if(simulation.get_bucket().objects,
                  [](const auto& entry) { return entry.first.starts_with(get_array_prefix(1)); });
    EXPECT_EQ(search_log().events.size(), 30);
}

TEST_F(EventLogTest, RestoredArrayCopiesTheBatchesOfItsSource) {
    record_large_changes(20);
    auto restored = std::make_shared<Catalog>(*catalog);
    record_large_changes(20);  // The source continues after the restore point.
    restored->event_log.source_id = std::exchange(restored->array_id, 2);
    catalog = restored;
    restart_controller();
    record_large_changes(10);
    ASSERT_EQ(catalog->event_log.source_id, 0);
    std::erase_if(simulation.get_bucket().objects,
                  [](const auto& entry) { return entry.first.starts_with(get_array_prefix(1)); });
    EXPECT_EQ(search_log().events.size(), 30);
}

}  // namespace
}  // namespace vdarray
