// The launcher's view of the servers: the "Launching" routes of docs/reference/http-api.md, and
// nothing else.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <stdexcept>
#include <vector>

#include "api/client/api_client.h"
#include "protocol/ledger/state.h"

namespace quorra::launcher {

struct AttemptNews {
  uint64_t cursor = 0;
  std::vector<protocol::Attempt> ended;  // since the cursor that was given
  std::vector<protocol::Attempt> open;
  protocol::Settings settings;
  uint32_t waiting = 0;  // runs
  double commit_capacity = 0;
  std::set<RunId> kept_waiting;  // those of the open ones whose solvers wait for the servers
  // For claimed attempts: how long ago their owners were heard from, if this leader knows.
  std::map<RunId, double> renewed_s_ago;
};

struct ToleranceVerdict {
  uint32_t runs = 0;  // in the manifest that was judged
  bool met = false;
  std::string text;
};

// Each call is tried once, and throws ApiError. One that throws may yet take effect.
class Servers {
 public:
  virtual ~Servers() = default;

  virtual AttemptNews follow(uint64_t cursor) = 0;
  // Returns the attempts that were granted.
  virtual std::vector<protocol::Attempt> claim(const std::vector<protocol::Claim>& claims) = 0;
  virtual void fence(const std::vector<protocol::Fence>& fences) = 0;
  virtual void reset_failures(const std::vector<RunId>& runs) = 0;
  // The newest epoch.
  virtual ToleranceVerdict judge() = 0;
  virtual void extend(uint32_t run_count) = 0;
};

// Does what ApiClient::post() does; or get(), if the body is null.
using ApiCall =
    std::function<nlohmann::json(const std::string& target, const nlohmann::json& body)>;
// With an `owner`, each follow() tells the leader that this one is still there.
std::unique_ptr<Servers> servers_through(ApiCall call, std::string_view owner = {});

}  // namespace quorra::launcher
