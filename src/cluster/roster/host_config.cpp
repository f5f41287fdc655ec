#include "cluster/roster/host_config.h"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <ifaddrs.h>
#include <net/if.h>
#include <netdb.h>
#include <unistd.h>

#include "cluster/roster/assignment.h"
#include "platform/os/files.h"
#include "platform/os/held_folder.h"
#include "platform/os/os_network.h"
#include "study/directory/origin.h"
#include "study/directory/trust.h"

namespace quorra::cluster {
namespace {

constexpr char kLoopback[] = "127.0.0.1";
constexpr char kAutomaticHost[] = "auto";

std::string dotted(const sockaddr* address) {
  char text[INET_ADDRSTRLEN];
  return inet_ntop(AF_INET, &reinterpret_cast<const sockaddr_in*>(address)->sin_addr, text,
                   sizeof text);
}

// The host's name, unless it stands for loopback here, as it does on many Debian machines.
// Empty if it has no other address.
std::string reachable_name() {
  char name[256] = {};
  gethostname(name, sizeof name - 1);
  std::string found;
  const addrinfo hints{.ai_family = AF_INET};
  if (addrinfo * addresses; getaddrinfo(name, nullptr, &hints, &addresses) == 0) {
    if (!is_loopback(dotted(addresses->ai_addr))) found = name;
    freeaddrinfo(addresses);
  }
  if (ifaddrs * interfaces; found.empty() && getifaddrs(&interfaces) == 0) {
    for (const ifaddrs* i = interfaces; i && found.empty(); i = i->ifa_next) {
      const bool usable = (i->ifa_flags & (IFF_UP | IFF_LOOPBACK)) == IFF_UP;
      if (usable && i->ifa_addr && i->ifa_addr->sa_family == AF_INET) found = dotted(i->ifa_addr);
    }
    freeifaddrs(interfaces);
  }
  return found;
}

std::string usual_host(const Roster& roster) {
  std::string fallback = kLoopback;
  const bool is_unused = !has_been_used(roster);  // it may have replaced a lost directory
  for (const NodeSpec& spec : active(roster, Role::kSupervisor)) {
    const std::string& host = spec.host_config.host;
    const bool may_be_ours = is_unused ? !is_loopback(host) : roster.is_shared_with(host);
    if (may_be_ours && is_this_machine(host)) return host;
    if (!is_loopback(host)) fallback = kAutomaticHost;
  }
  return fallback;
}

std::string name_for(const std::string& host) {
  if (host == kAutomaticHost) {
    if (std::string name = reachable_name(); !name.empty()) return name;
    throw UserError(
        "this machine has no address that others could reach.\n  Name one with --host.");
  }
  if (host != "0.0.0.0" && host.find_first_of("/ \t\n") == std::string::npos) return host;
  throw UserError(
      fmt::format("\"{}\" is not a host that others could reach.\n  Give a name, an address or "
                  "\"auto\". To listen on every interface, add --listen 0.0.0.0.",
                  host));
}

void check_is_local(const HostConfig& host_config) {
  const std::string& address = host_config.listen.empty() ? host_config.host : host_config.listen;
  if (is_this_machine(address)) return;
  throw UserError(
      fmt::format("{} is not a name or address of this machine.\n  Nothing was started. Give one "
                  "that is, or \"auto\", as --host or server.host.",
                  address));
}

// Several studies may share a --data-dir, so each has a folder that is named after its timeline. A
// restored study keeps the one that it had, even on a host that joined after its backup was made.
std::filesystem::path folder_within(const std::filesystem::path& data_dir,
                                    const study::StudyDirectory& directory,
                                    const std::filesystem::path& so_far) {
  const auto is_ours = [&](const std::filesystem::path& entry) {
    const auto owner = study::owner_of(entry);
    return owner && owner->study.path == study::Folder::at(directory.path()).path;
  };
  const std::filesystem::path newest = data_dir / ("quorra-" + directory.timeline());
  for (const std::string& timeline : directory.earlier_timelines()) {
    const std::filesystem::path folder = data_dir / ("quorra-" + timeline);
    if (folder == so_far) return folder;
    if (!so_far.empty() || !is_there(folder)) continue;
    const FolderOnTrial found(folder);
    if (found && study::Trust(directory.path()).trusts_owner_of(found) && found.hold() &&
        std::ranges::any_of(list_folder(folder), is_ours))
      return folder;
  }
  return newest;
}

}  // namespace

bool is_loopback(const std::string& host) {
  return host.starts_with("127.") || host == "localhost" || host == "[::1]";
}

bool is_this_machine(const std::string& host) {
  try {
    OsLoop loop;
    const OsNetwork probe(loop, Credentials{.secret = std::string(32, ' ')}, host + ":0");
    return true;
  } catch (const UserError&) {
    return false;
  }
}

HostConfig complete_host_config(const Roster& roster, HostConfig host_config) {
  host_config.host = name_for(host_config.host.empty() ? usual_host(roster) : host_config.host);
  const std::optional<NodeSpec> before = roster.spec(supervisor_name(host_config.host));
  if (!host_config.data_dir.empty()) {
    host_config.data_dir =
        folder_within(std::filesystem::absolute(host_config.data_dir), roster.directory(),
                      before ? before->host_config.data_dir : "");
  }
  if (before) {
    if (host_config.listen.empty()) host_config.listen = before->host_config.listen;
    if (host_config.base_port == 0) host_config.base_port = before->host_config.base_port;
    if (host_config.data_dir.empty()) host_config.data_dir = before->host_config.data_dir;
  }
  return host_config;
}

HostConfig local_host_config(const Roster& roster, HostConfig host_config) {
  host_config = complete_host_config(roster, host_config);
  check_is_local(host_config);
  return host_config;
}

std::string host_in_place_of_loopback(const Roster& roster) {
  return usual_host(roster) == kLoopback ? reachable_name() : "";
}

void check_first_host(HostConfig host_config) {
  host_config.host = name_for(host_config.host.empty() ? kLoopback : host_config.host);
  check_is_local(host_config);
}

}  // namespace quorra::cluster
