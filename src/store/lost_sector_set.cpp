#include "store/lost_sector_set.h"

namespace vdarray {

void LostSectorSet::update_sectors(const VolumeRange& range, bool is_lost) {
    if (range.length == 0 || (!is_lost && blocks_.empty())) return;
    const KeyRange keys = range.get_overlapped_keys();
    if (is_lost) {
        for (BlockKey key = keys.begin; key < keys.end; ++key) blocks_[key] |= range.get_sectors(key);
        return;
    }
    for (auto block = blocks_.lower_bound(keys.begin); block != blocks_.end() && block->first < keys.end;) {
        block->second &= ~range.get_sectors(block->first);
        block = block->second == 0 ? blocks_.erase(block) : std::next(block);
    }
}

std::vector<BranchId> LostSectorSet::list_branches() const {
    std::vector<BranchId> branches;
    for (auto block = blocks_.begin(); block != blocks_.end();
         block = blocks_.lower_bound(make_end_key(branches.back()))) {
        branches.push_back(get_block_branch(block->first));
    }
    return branches;
}

}  // namespace vdarray
