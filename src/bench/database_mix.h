// The parameters of the database mix. journal/database-mix.md derives the defaults from block traces.
#pragma once

#include "bench/size_distribution.h"

namespace vdarray {

enum class DatabaseStream : uint8_t { kSmallCommit, kLargeCommit, kPageRead, kCheckpoint, kBackup };
enum class BulkJob : uint8_t { kNone, kCheckpoint, kBackup };

constexpr uint32_t kMaxSmallCommitSize = 16 * kKiB;
constexpr double kDefaultPageReadShare = 0.6;
constexpr const char* kDefaultCommitSizes = "512-2K:15,2K-4K:6,4K-8K:18,8K-16K:22,16K-32K:28,32K-64K:11";
constexpr const char* kDefaultPageSizes = "8K:46,16K:52,32K:2";
constexpr const char* kDefaultCheckpointSizes = "8K:37,16K:58,32K:3,32K-256K:0.5,256K-1M:1.5";
constexpr const char* kDefaultBackupSizes = "8K-16K:36,16K-256K:13,512K:37,1M:14";

// Closed-loop jobs, each of which makes one ascending pass over the pages of a volume.
struct BulkJobMix {
    uint32_t concurrent_count = 0;
    uint32_t queue_depth = 0;  // Of each job.
    SizeDistribution sizes;
    double coverage = 1;  // The share of the pages that a job transfers.
    Duration pause{};     // Between a job and its successor.
};

// Each volume's working set is a circular log followed by pages.
struct DatabaseMix {
    double log_share = 0.25;
    uint32_t log_block_size = kSectorSize;
    double rewrite_share = 0.99;  // Commits that start in the last log block of the previous commit.
    SizeDistribution commit_sizes = *SizeDistribution::parse(kDefaultCommitSizes);
    SizeDistribution page_sizes = *SizeDistribution::parse(kDefaultPageSizes);
    BulkJobMix checkpoints{4, 32, *SizeDistribution::parse(kDefaultCheckpointSizes), 0.25};
    BulkJobMix backups{1, 6, *SizeDistribution::parse(kDefaultBackupSizes)};
};

}  // namespace vdarray
