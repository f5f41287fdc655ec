#include "cluster/etcd/member.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <netdb.h>

#include <algorithm>

#include "platform/etcd/client.h"
#include "platform/os/certificates.h"
#include "platform/os/descriptor_limit.h"
#include "platform/os/os_disk.h"

namespace quorra::cluster {
namespace {

constexpr char kAloneFile[] = "alone";
constexpr char kServedFile[] = "served";
constexpr char kData[] = "data";
constexpr char kLog[] = "etcd.log";
constexpr uintmax_t kMaxLogBytes = 4 << 20;

std::filesystem::path find_etcd(const std::string& program) {
  // A bundle has its own, and a node that ssh or a batch job started may not have our PATH.
  if (auto ours = own_program().parent_path() / program; is_executable(ours)) return ours;
  if (auto found = find_program(program); !found.empty()) return found;
  throw UserError(
      fmt::format("cannot find the program {}.\n  Quorra keeps its decisions in etcd, and cannot "
                  "start without it.\n  Install Debian's etcd-server, or put etcd in PATH.",
                  program));
}

// etcd will not listen at a name.
std::string ip_of(const std::string& host) {
  HostPort address{host};
  const Endpoint bound = Endpoint::local_end_of(bind_socket(address).get());
  char ip[NI_MAXHOST] = "";
  getnameinfo(&bound.any, bound.size(), ip, sizeof ip, nullptr, 0, NI_NUMERICHOST);
  return ip;
}

}  // namespace

MemberProcess::MemberProcess(const ManagerOptions& options)
    : name_(options.name),
      directory_(std::filesystem::absolute(options.directory)),
      program_(find_etcd(options.program)),
      host_(options.listen.empty() ? ip_of(options.host) : options.host),
      ip_(options.listen.empty() ? host_ : ip_of(options.listen)),
      first_port_(options.first_port),
      credentials_(options.credentials),
      disk_(open_disk(directory_)),
      was_alone_(std::ranges::count(disk_->list(), kAloneFile)),
      client_port_(reserve_port(0)),
      peer_port_(reserve_port(1)) {}

void MemberProcess::start(const JoinTicket& ticket, bool alone) {
  process_.reset();
  write_certificates();
  note_alone(alone);
  const Descriptor log(open_file(path(kLog).c_str(), O_WRONLY | O_CREAT | O_APPEND, 0600));
  process_.emplace(
      ProcessSpec{.command = command(ticket, alone),
                  // With more, Go spends a third as much again on waking its threads.
                  .environment = {{"GOMAXPROCS", "1"}, {"GOGC", "300"}},
                  .output = log.get(),
                  // etcd reserves 128 MB for its log, and has no option against it. Told that the
                  // file system cannot preallocate, it uses sparse files.
                  .forbid_preallocation = true,
                  // Whenever Go has work, a thread of its own wakes every 20 microseconds.
                  // With this much slack, etcd's many timers also fall due together.
                  .timer_slack = 50ms});
}

void MemberProcess::wipe() {
  process_.reset();
  note_alone(false);
  disk_->remove(kServedFile);
  std::error_code error;
  std::filesystem::remove_all(path(kData), error);
  if (error) throw DiskError(fmt::format("cannot remove {}: {}", path(kData), error.message()));
  if (first_port_ == 0) peer_port_ = reserve_port(1);
}

void MemberProcess::check_client_port() const {
  HostPort address{ip_, client_port_.number};
  bind_socket(address);
}

void MemberProcess::note_served() { disk_->create(kServedFile); }

bool MemberProcess::data_has_served() const {
  return std::ranges::count(disk_->list(), kServedFile);
}

void MemberProcess::trim_log() const {
  std::error_code ignored;
  if (std::filesystem::file_size(path(kLog), ignored) > kMaxLogBytes) {
    std::filesystem::resize_file(path(kLog), 0, ignored);
  }
}

MemberProcess::Port MemberProcess::reserve_port(uint16_t index) const {
  HostPort address{ip_, static_cast<uint16_t>(first_port_ ? first_port_ + index : 0)};
  Descriptor reservation = bind_socket(address);
  return {std::move(reservation), address.port, "https://" + HostPort{host_, address.port}.text(),
          "https://" + address.text()};
}

void MemberProcess::write_certificates() {
  const Certificate issued =
      issue_certificate(credentials_, kEtcdPurpose, {host_, ip_, "127.0.0.1"});
  disk_->create("ca.pem")->append(std::array{bytes_of(issued.authority)});
  disk_->create("cert.pem")->append(std::array{bytes_of(issued.certificate)});
  disk_->create("key.pem")->append(std::array{bytes_of(issued.private_key)});
}

void MemberProcess::note_alone(bool alone) {
  if (alone == was_alone_) return;
  alone ? void(disk_->create(kAloneFile)) : disk_->remove(kAloneFile);
  disk_->sync_names();
  was_alone_ = alone;
}

std::vector<std::string> MemberProcess::command(const JoinTicket& ticket, bool alone) const {
  std::vector<std::string> words{
      program_, "--name=" + name_, "--data-dir=" + path(kData),
      "--listen-client-urls=" + client_port_.listen_url, "--advertise-client-urls=" + client_url(),
      "--listen-peer-urls=" + peer_port_.listen_url, "--initial-advertise-peer-urls=" + peer_url(),
      "--initial-cluster=" + ticket.cluster,
      fmt::format("--initial-cluster-token={}-{}", ticket.generation.number,
                  ticket.generation.token),
      fmt::format("--initial-cluster-state={}", ticket.founding ? "new" : "existing"),
      // The member managers make their own checks, and etcd's would delay each change by five
      // seconds.
      "--strict-reconfig-check=false",
      // A member's connections may leave by another address than the one where it listens.
      "--experimental-peer-skip-client-san-verification", "--pre-vote",
      // Each heartbeat costs processor time, but even a sole member waits out an election timeout
      // before it serves.
      alone ? "--heartbeat-interval=100" : "--heartbeat-interval=200",
      alone ? "--election-timeout=500" : "--election-timeout=1000",
      // It is etcd's log that makes a write durable, so its database can follow at leisure.
      "--backend-batch-interval=10s", "--auto-compaction-retention=30s", "--snapshot-count=5000",
      "--max-snapshots=2", "--max-wals=2", "--logger=zap", "--log-level=error"};
  for (const std::string port : {"--", "--peer-"}) {
    words.insert(words.end(),
                 {port + "client-cert-auth", port + "trusted-ca-file=" + path("ca.pem"),
                  port + "cert-file=" + path("cert.pem"), port + "key-file=" + path("key.pem")});
  }
  return words;
}

}  // namespace quorra::cluster
