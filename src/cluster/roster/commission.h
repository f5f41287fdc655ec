// What the roster says of launching: how to do it, who does it, and who cannot. It only tells hosts
// when to ask for the lease, which the leader grants. Setters throw UserError.
#pragma once

#include "cluster/roster/roster.h"
#include "platform/os/process.h"

namespace quorra::cluster {

// What a *stand-in* needs, to go on with a `quorra run` whose host has been lost.
struct Commission {
  std::string command;  // the ProcessId of that `quorra run`
  std::string study_file;
  std::string work_dir;
  std::vector<std::string> environment;  // as NAME=value
  uint32_t file_mask = 0;
  uint64_t stack_limit = 0;
  std::vector<std::string> hosts;  // that it keeps running
  std::string remote_shell;
  bool is_stopped = false;  // by its user, so that a stand-in must stop too. The rest is then empty
  QUORRA_FIELDS(command, study_file, work_dir, environment, file_mask, stack_limit, hosts,
                remote_shell, is_stopped)
};

constexpr char kCommissionKey[] = "commission.presence";

std::optional<Commission> commission_in(const Roster& roster);
// Nothing if that has been stopped, or the study has.
std::optional<Commission> open_commission_in(const Roster& roster);
// Whether the servers of `quorra run` are to outlast it, since another host may go on in its place.
bool may_be_stood_in_for(const Roster& roster);
void post_commission(Roster& roster, const Commission& commission);
// These two lose to any later commission that has not been heard of. After the first no stand-in
// begins, and one that is at work posts it again. The second stops that one too.
void withdraw_commission(Roster& roster);
void stop_commission(Roster& roster, const std::string& command);

// Of this process, less the file and the hosts.
Commission own_commission();
// The commission's, but with what this process's says of its machine, login and batch job.
Environment environment_here(const Commission& commission, Environment own);

struct LeaseHolder {
  uint64_t term = 0;
  std::string host;
  std::string process;  // its ProcessId
  bool stands_in = false;
  QUORRA_FIELDS(term, host, process, stands_in)
};

constexpr char kHolderKey[] = "lease.presence";

// A silent holder that lives, on a host that answers, is waited for this long. It may be the leader
// that it cannot reach, and its complaints must have time to replace that one.
constexpr std::chrono::seconds kLapseOnALiveHost{60};

// The latest that is known here. Its term is 0 if there has been none.
LeaseHolder lease_holder(const Roster& roster);
void post_lease_holder(Roster& roster, const LeaseHolder& holder);

// Of the process and its lock.
constexpr std::string_view kStandInPrefix = "stand-in-";
std::string stand_in_name(const std::string& host);
// Why that host could not stand in when it last tried; or empty.
std::string why_not_standing_in(const Roster& roster, const std::string& host);
void post_why_not_standing_in(Roster& roster, const std::string& host, const std::string& why);
// The hosts that may yet stand in for the holder, the most fit first.
std::vector<std::string> line_of_stand_ins(const Roster& roster);

}  // namespace quorra::cluster
