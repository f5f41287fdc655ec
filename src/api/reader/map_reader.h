#pragma once

#include "api/client/api_client.h"
#include "api/service/query.h"
#include "api/service/study_info.h"
#include "platform/os/os_network.h"

namespace quorra::api {

// Answers requests for large maps in this process, as a coordinator would: it gathers their parts
// from all the ranks at once. The leader only says which state an epoch is, and who holds it. So no
// value passes through a coordinator, and there is no limit to an answer but memory.
//
// Calls block. Not thread-safe, but several may share one `study_info`, which must outlive them.
class MapReader {
 public:
  // `hurry` is as for ApiClient. Once it has cut a call short, every later one fails.
  MapReader(const study::StudyDirectory& directory, const StudyInfo& study_info,
            std::function<bool()> hurry = nullptr);
  ~MapReader();

  // The body of the answer to a target like "/v1/maps/depth?epoch=7&steps=3". It must name an
  // epoch, which the caller keeps pinned. Throws ApiError, with the status that a coordinator would
  // give. It waits only some seconds for a leader or a rank.
  Buffer get(const std::string& target);

 private:
  void learn_of(Epoch epoch, const std::string& bookmark);
  std::shared_ptr<const study::Weights> weights_named(const std::string& digest);
  void refresh_placement();

  const study::StudyDirectory directory_;
  const StudyInfo& study_info_;
  const std::function<bool()> hurry_;
  bool cut_short_ = false;
  ApiClient leader_;
  ApiClient refresher_;  // used off the loop
  std::optional<Snapshot> snapshot_;
  uint64_t placement_version_ = 0;  // when the snapshot was last asked for
  bool refreshing_ = false;
  OsLoop loop_;
  OsNetwork network_;
  Gatherer gatherer_;
};

}  // namespace quorra::api
