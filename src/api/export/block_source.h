#pragma once

#include "api/client/access.h"
#include "api/export/blocks.h"
#include "api/reader/map_reader.h"

namespace quorra::api {

// The ranks, or else the leader: it waits out longer faults, and may be all that can be reached.
class BlockSource {
 public:
  BlockSource(const study::StudyDirectory& directory, const StudyInfo& study_info,
              const Hurry& hurry)
      : leader(api_access(directory), kExportTimeout, hurry),
        ranks_(directory, study_info, hurry) {}

  Buffer get(const std::string& target) {
    std::string trouble;
    if (failures_ < kMostFailures) try {
        Buffer answer = ranks_.get(fmt::format("{}&bookmark={}", target, leader.bookmark()));
        failures_ = 0;
        return answer;
      } catch (const ApiError& error) {
        ++failures_;
        trouble = error.what();
      }
    Buffer answer = Buffer::copy_of(bytes_of(leader.get_bytes(target)));
    static std::atomic_flag warned;
    if (failures_ == kMostFailures && !warned.test_and_set()) {
      fmt::print(stderr, "warning: reading through a coordinator, which is slower: {}\n", trouble);
    }
    return answer;
  }

  ApiClient leader;

 private:
  static constexpr int kMostFailures = 2;  // in a row

  MapReader ranks_;
  int failures_ = 0;
};

}  // namespace quorra::api
