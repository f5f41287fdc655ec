#include "cli/node/understudy.h"

#include <spdlog/spdlog.h>
#include <sys/wait.h>

#include <condition_variable>

#include "api/client/access.h"
#include "api/client/launcher_lease.h"
#include "cluster/roster/gossip.h"
#include "platform/os/files.h"
#include "platform/os/os_file.h"

namespace quorra::cli {
namespace {

constexpr Duration kShortestWatch = 1s;
constexpr Duration kAfterARefusal = 20s;
// Each host leaves those before it in the line this long to take over, but none waits for many.
constexpr auto kHeadStart = 2s;
constexpr ptrdiff_t kMostHeadStarts = 4;

}  // namespace

Understudy::Understudy(const study::StudyDirectory& directory, std::string host)
    : roster_(directory),
      host_(std::move(host)),
      thread_([this](const std::stop_token& stop) { work(stop); }) {}

void Understudy::work(const std::stop_token& stop) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any stopping;
  const auto stops = [&] { return stop.stop_requested(); };
  std::optional<api::ApiClient> api;
  for (Duration pause = kShortestWatch; !stopping.wait_for(lock, stop, pause, stops);) {
    pause = kShortestWatch;
    try {
      if (child_ != 0 && ::waitpid(child_, nullptr, WNOHANG) != 0) child_ = 0;
      roster_.map().refresh(cluster::kCommissionKey);
      if (child_ != 0 || !cluster::commission_in(roster_)) continue;
      if (!api) api.emplace(api::api_access(roster_.directory()), 0ms, stops);
      pause = watch(*api);
    } catch (const api::ApiError&) {
      // Nobody can take the lease until the study serves.
    } catch (const std::exception& error) {
      spdlog::warn("this host cannot stand in for `quorra run`: {}", error.what());
      pause = kAfterARefusal;
    }
  }
}

Duration Understudy::watch(api::ApiClient& api) {
  roster_.refresh();
  const std::optional<cluster::Commission> commission = cluster::open_commission_in(roster_);
  const cluster::LeaseHolder holder = cluster::lease_holder(roster_);
  // On its own host, a user's command is either alive or was killed on purpose, unless the machine
  // has rebooted.
  const bool is_the_users_here = holder.host == host_ && !holder.stands_in &&
                                 ProcessId::parse(holder.process).value_or(ProcessId()).is_here();
  if (!commission || is_the_users_here || roster_.is_running(cluster::stand_in_name(host_)))
    return api::kLeaseLapse;

  const std::vector<std::string> line = cluster::line_of_stand_ins(roster_);
  const ptrdiff_t place = std::ranges::find(line, host_) - line.begin();
  const Duration silence = api::silence_of_launcher(api);
  const Duration left = api::kLeaseLapse + kHeadStart * std::min(place, kMostHeadStarts) - silence;
  // A new leader counts the silence only from when it is first asked.
  if (left > 0s) return place == 0 ? std::min<Duration>(left, api::kLeaseRenewal) : left;
  if (silence < cluster::kLapseOnALiveHost && seems_alive(holder)) return api::kLeaseRenewal;
  const bool was_refused = !cluster::why_not_standing_in(roster_, host_).empty();
  start_stand_in(*commission);
  return was_refused ? kAfterARefusal : kShortestWatch;
}

// Its host answers, and has not seen it end.
bool Understudy::seems_alive(const cluster::LeaseHolder& holder) {
  const auto runs = [&] {
    const std::optional<ProcessId> runner = roster_.runner(holder.host);
    return runner && runner->text() == holder.process;
  };
  return runs() &&
         cluster::gossip_once(roster_.directory(), roster_).answering.contains(holder.host) &&
         runs();
}

void Understudy::start_stand_in(const cluster::Commission& commission) {
  const study::StudyDirectory& directory = roster_.directory();
  const std::string name = cluster::stand_in_name(host_);
  spdlog::warn("the launcher has fallen silent, so {} starts", name);
  const Descriptor log = open_log(directory.log_file(name), 0644);
  child_ = start_process(
      {.command = {own_program(), "stand-in", "--name", name, "--dir", directory.path()},
       .environment = cluster::environment_here(commission, own_environment()),
       .output = log.get(),
       .own_session = true});
}

}  // namespace quorra::cli
