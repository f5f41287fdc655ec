// The HTTP API (docs/reference/http-api.md) and the live page, as served by one coordinator
// process.
#pragma once

#include <memory>
#include <string>

#include "coordinator/coordinator.h"
#include "study/directory/directory.h"

namespace quorra::api {

// Has threads and links to the ranks of its own: the coordinator's loop only reads the ledger.
class QueryService {
 public:
  // Binds at once to "host:port"; port 0 lets the kernel choose. `host` is the one for the
  // URL. Throws UserError.
  QueryService(const study::StudyDirectory& directory, const study::Study& study,
               const std::string& bind_address, const std::string& host);
  // Destroy it before the coordinator, on the coordinator's loop or once that has stopped.
  ~QueryService();

  // For the coordinator's NodeCard.
  const std::string& url() const;
  // Starts answering. `loop` is the coordinator's.
  void serve(Loop& loop, coordinator::Coordinator& coordinator);
  // For CoordinatorConfig::find_parameters. The work may outlive this object.
  std::function<wire::Parameters()> find_parameters(const protocol::LedgerState& published,
                                                    RunId run) const;

 private:
  class Router;
  std::unique_ptr<Router> router_;
};

}  // namespace quorra::api
