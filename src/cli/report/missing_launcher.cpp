#include "cli/report/missing_launcher.h"

#include <fmt/format.h>

#include "api/client/launcher_lease.h"
#include "cluster/roster/assignment.h"
#include "cluster/roster/commission.h"

namespace quorra::cli {

std::string missing_launcher(api::ApiClient& api, const cluster::Roster& roster) try {
  constexpr auto kLongestTakeover = cluster::kLapseOnALiveHost + 2 * api::kLeaseLapse;
  const std::optional<cluster::Commission> commission = cluster::open_commission_in(roster);
  if (!commission) return "";
  const std::chrono::seconds silence = api::silence_of_launcher(api);
  if (silence < api::kLeaseLapse) return "";
  std::string text = fmt::format("a launcher, since that of {} has fallen silent. ",
                                 cluster::lease_holder(roster).host);
  if (!cluster::line_of_stand_ins(roster).empty() && silence < kLongestTakeover)
    return text + "Another host is about to take over";
  text += "No other host can take over";
  for (const cluster::NodeSpec& spec : cluster::active(roster, cluster::Role::kSupervisor)) {
    const std::string& host = spec.host_config.host;
    if (const std::string why = cluster::why_not_standing_in(roster, host); !why.empty())
      text += fmt::format(" ({}: {})", host, why);
  }
  return fmt::format("{}. Give `quorra run {}` on a host that has the solver's files", text,
                     shell_line({commission->study_file, "--dir", roster.directory().path()}));
} catch (const api::ApiError&) {
  return "";  // the next status says what is wrong
}

}  // namespace quorra::cli
