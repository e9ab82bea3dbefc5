#include "controller/data_path/writer_table.h"

#include <algorithm>

namespace vdarray {
namespace {

constexpr size_t kMaxEntryCount = 65536;
constexpr size_t kMaxContenderCount = 16;
// The timeout doubles with each reservation that expires.
constexpr Duration kMinReservationTimeout = 100ms;
constexpr Duration kMaxReservationTimeout = 4s;

// Leaves room for increments, so that no token is 0.
uint64_t generate_initial_token(Random& random) { return random.generate_id() / 2 + 1; }

}  // namespace

WriterTable::WriterTable(Random& random) : random_(random), initial_token_(generate_initial_token(random)) {}

uint64_t WriterTable::admit_write(VolumeId volume, const WriterIdentity& writer, const Clock& clock) {
    if (writer.host == 0) return 0;
    if (entries_.size() > kMaxEntryCount) {
        entries_.clear();
        client_ids_.clear();
        initial_token_ = generate_initial_token(random_);
    }
    Entry& entry = entries_.try_emplace({volume, writer.host}, Entry{initial_token_}).first->second;
    const bool is_new_exclusive_writer = writer.exclusive_host != 0 && entry.association != writer.association;
    if (is_new_exclusive_writer) client_ids_[{volume, writer.exclusive_host}].insert(writer.host);
    const auto contender = std::ranges::find(entry.contenders, writer.association, &Contender::association);
    const bool is_reserved = std::any_of(entry.contenders.begin(), contender, [&clock](const Contender& older) {
        return older.reservation_deadline > clock.get_time();
    });
    if (is_reserved || (entry.association != writer.association && writer.proof_id != entry.token)) {
        record_refusal(entry, writer, clock.get_time());
        return entry.token;
    }
    if (contender != entry.contenders.end()) entry.contenders.erase(contender);
    if (std::exchange(entry.association, writer.association) != writer.association) entry.proof_id = entry.token;
    ++entry.token;
    if (is_new_exclusive_writer) invalidate_other_client_ids(volume, writer);
    return 0;
}

// An exclusive host's connections fence each other even if their client ids differ.
void WriterTable::invalidate_other_client_ids(VolumeId volume, const WriterIdentity& writer) {
    for (const uint64_t client_id : client_ids_[{volume, writer.exclusive_host}]) {
        if (client_id == writer.host) continue;
        Entry& entry = entries_.at({volume, client_id});
        entry.association.reset();
        ++entry.token;
    }
}

void WriterTable::record_refusal(Entry& entry, const WriterIdentity& writer, Instant now) {
    const auto contender = std::ranges::find(entry.contenders, writer.association, &Contender::association);
    if (contender == entry.contenders.end()) {
        if (entry.contenders.size() == kMaxContenderCount) entry.contenders.erase(entry.contenders.begin());
        entry.contenders.push_back({writer.association, entry.token, kMinReservationTimeout});
    } else if (writer.proof_id >= contender->min_token && writer.proof_id < entry.token) {
        contender->min_token = entry.token;
        // After a failover, the one late proof of the abandoned association must not delay its successor.
        if (writer.proof_id <= entry.proof_id && !std::exchange(contender->has_lost_to_other_proof, true)) return;
        contender->reservation_deadline = now + contender->reservation_timeout;
        contender->reservation_timeout = std::min(2 * contender->reservation_timeout, kMaxReservationTimeout);
    }
}

}  // namespace vdarray
