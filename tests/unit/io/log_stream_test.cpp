// The hand-off between workers and append threads, on real threads and sockets. Also run it under ThreadSanitizer.
#include "log/log_stream.h"

#include <future>

#include "io/reactor_thread.h"
#include "log/record_queue.h"
#include "rpc/node_channels.h"
#include "support/system_test.h"

namespace vdarray {
namespace {

constexpr size_t kWorkerCount = 3;
constexpr size_t kAppendThreadCount = 2;
constexpr Sequence kRecordCount = 2000;  // Per worker.
constexpr Epoch kEpoch = Epoch::make(2, 0, 0);

Member get_member(size_t slot) { return {slot + 1, slot + 1}; }

class UnusedObjectStore final : public ObjectStore {
    Future<Status> put_object(std::string /*key*/, Buffer /*data*/) override { std::abort(); }
    Future<Result<Buffer>> get_object(std::string /*key*/, std::optional<ByteRange> /*range*/) override {
        std::abort();
    }
    Future<Status> delete_object(std::string /*key*/) override { std::abort(); }
    Future<Result<ObjectListing>> list_objects(std::string /*prefix*/, std::string /*start_after*/) override {
        std::abort();
    }
};

// Has promised kEpoch for every shard, and answers at once.
class FakeLogDrive final : public ChannelHandler {
public:
    explicit FakeLogDrive(size_t slot) : slot_(slot) {}

    void on_message(Channel& channel, const Message& message) override {
        if (message.type == Echo::kType) return channel.send_reply(message.request_id, Echo{});
        if (message.type == DriveHeartbeat::kType)
            return channel.send_reply(message.request_id, DriveHeartbeat::Reply{.member = get_member(slot_)});
        if (message.type == ConfirmEpochs::kType) {
            return channel.send_reply(
                message.request_id,
                ConfirmEpochs::Reply{check_epochs(channel.parse_body<ConfirmEpochs>(message)->shards)});
        }
        for (ByteSpan input = message.attachment; !input.empty();) {
            const FragmentHeader header = parse_fragment(input).value().header;
            EXPECT_EQ(header.index, slot_);
            has_fragment.at(header.record.shard).at(header.record.sequence) = true;
        }
        channel.send_reply(
            message.request_id,
            Append::Reply{.rejections = check_epochs(channel.parse_body<Append>(message)->epoch_checks)});
    }

    std::array<std::array<std::atomic<bool>, kRecordCount + 1>, kWorkerCount> has_fragment{};
    std::array<std::atomic<uint64_t>, kWorkerCount> check_counts{};
    std::unique_ptr<ChannelServer> server;

private:
    std::vector<ShardPromise> check_epochs(const std::vector<ShardEpoch>& owners) {
        std::vector<ShardPromise> rejections;
        for (const auto& [shard, epoch] : owners) {
            ++check_counts.at(shard);
            if (epoch < kEpoch) rejections.push_back({shard, kEpoch});
        }
        return rejections;
    }

    size_t slot_;
};

class AppendingWorker final : RecordQueue::Listener {
public:
    AppendingWorker(const Runtime& runtime, const Config& config, LogStream& stream,
                    const std::deque<FakeLogDrive>& drives, const Root& root)
        : fake_drives_(drives),
          drives_(runtime, config, 0, [] { return DriveHeartbeat{}; }),
          batcher_(runtime.executor, drives_, config.log.batch_interval, &stream),
          queue_(batcher_, root, kMaxUncommittedFragmentBytes, *this),
          tasks_(runtime.executor) {
        tasks_.spawn(root.epoch == kEpoch ? run_appends() : run_stale_checks());
    }

    std::promise<void> finished;
    std::atomic<size_t> rejection_count = 0;

private:
    Task<> run_appends() {
        while (queue_.get_last_sequence() < kRecordCount) {
            Record record{{.length = kBlockSize}, Buffer::allocate_zeroed(kBlockSize)};
            if (queue_.has_room_for(record.header)) queue_.append(std::move(record));
            tasks_.spawn(check_epoch());
            co_await sleep_for(10us);
        }
        while (queue_.has_uncommitted_records() || tasks_.get_task_count() > 1) co_await sleep_for(1ms);
        finished.set_value();
    }

    Task<> run_stale_checks() {
        for (finished.set_value();; co_await sleep_for(100us)) std::ignore = queue_.confirm_epoch();
    }

    Task<> check_epoch() {
        const ShardId shard = queue_.get_owner().shard;
        std::array<uint64_t, kDriveGroupSize> initial_counts{};
        for (size_t slot = 0; slot < kDriveGroupSize; ++slot)
            initial_counts[slot] = fake_drives_[slot].check_counts[shard];
        co_await queue_.confirm_epoch();
        size_t drive_count = 0;
        for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
            if (fake_drives_[slot].check_counts[shard] > initial_counts[slot]) ++drive_count;
        }
        EXPECT_GE(drive_count, kWriteQuorum) << "too few drives checked the epoch after confirm_epoch was called";
    }

    void on_commit(Record record, SlotMask holders) override {
        EXPECT_GE(count_slots(holders), kWriteQuorum);
        for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
            EXPECT_TRUE(!has_slot(holders, slot) ||
                        fake_drives_[slot].has_fragment[record.header.shard][record.header.sequence]);
        }
    }
    void on_rejection(const ShardPromise& /*promise*/) override { ++rejection_count; }

    const std::deque<FakeLogDrive>& fake_drives_;
    DriveGroup drives_;
    AppendBatcher batcher_;
    RecordQueue queue_;
    TaskScope tasks_;
};

class LogStreamThreadTest : public testing::Test {
protected:
    LogStreamThreadTest() {
        config.array.secret = "secret";
        const Runtime drive_runtime = add_thread();
        for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
            DriveNodeConfig& node = config.drives.emplace_back();
            node.name = fmt::format("drive-{}", slot);
            node.log_port = find_unused_address().port;
            FakeLogDrive& drive = drives.emplace_back(slot);
            drive.server =
                make_channel_server(drive_runtime, {{node.host, node.log_port}, node.name, config.array.secret}, drive)
                    .value();
        }
        std::vector<Runtime> append_threads;
        while (append_threads.size() < kAppendThreadCount) append_threads.push_back(add_thread());
        stream.emplace(append_threads, config);
    }

    Runtime add_thread() {
        ReactorThread& thread = *threads.emplace_back(ReactorThread::create({"test"}).value());
        return {thread.get_reactor(), thread.get_network(), object_store, thread.get_random(), metrics};
    }

    void add_worker(ShardEpoch owner) {
        Root root{.shard = owner.shard, .epoch = owner.epoch};
        for (size_t slot = 0; slot < kDriveGroupSize; ++slot) root.members[slot] = get_member(slot);
        workers.emplace_back(add_thread(), config, *stream, drives, root);
    }

    void run_workers() {
        for (const auto& thread : threads) thread->start();
        for (AppendingWorker& worker : workers)
            EXPECT_EQ(worker.finished.get_future().wait_for(60s), std::future_status::ready);
        for (const auto& thread : threads) thread->stop();
    }

    Config config;
    Metrics metrics;
    UnusedObjectStore object_store;
    std::vector<std::unique_ptr<ReactorThread>> threads;
    std::deque<FakeLogDrive> drives;
    std::optional<LogStream> stream;
    std::deque<AppendingWorker> workers;
};

TEST_F(LogStreamThreadTest, CommitsAndConfirmationsFollowAQuorumOfDrives) {
    for (ShardId shard = 0; shard < kWorkerCount; ++shard) add_worker({shard, kEpoch});
    run_workers();
}

TEST_F(LogStreamThreadTest, RejectionInASharedMessageReachesOnlyTheStaleOwner) {
    add_worker({0, kEpoch});
    add_worker({0, Epoch::make(1, 0, 0)});
    run_workers();
    EXPECT_EQ(workers[0].rejection_count, 0);
    EXPECT_GT(workers[1].rejection_count, 0);
}

}  // namespace
}  // namespace vdarray
