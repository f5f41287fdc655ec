#include "cluster/etcd/member.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <netdb.h>
#include <spdlog/spdlog.h>

#include <sys/resource.h>

#include <algorithm>
#include <bit>

#include "cluster/supervisor/last_words.h"
#include "platform/etcd/client.h"
#include "platform/os/certificates.h"
#include "platform/os/descriptor_limit.h"
#include "platform/os/files.h"
#include "platform/os/held_folder.h"
#include "platform/os/os_disk.h"
#include "platform/os/os_file.h"

namespace quorra::cluster {
namespace {

constexpr char kAloneFile[] = "alone";
constexpr char kServedFile[] = "served";
constexpr char kLog[] = "etcd.log";
constexpr char kTrial[] = "trial";
constexpr uintmax_t kMaxLogBytes = 4 << 20;
// Enough for a small study's ledger. A member that outgrows it fails, and is wiped.
constexpr size_t kLeastRoom = 1 << 20;

// etcd takes a socket's name only in the form of an address, and relative to its work directory.
constexpr char kClientSocket[] = "client:0";
constexpr char kPeerSocket[] = "peer:0";
// Members send each other heartbeats more often. etcd has this limit itself, but only for TCP.
constexpr Duration kPeerSilence = 5s;

// How late etcd's timers may be. They then fall due together, and the thread of Go's that wakes
// every 20 microseconds sleeps that long too. A sole member has no heartbeats to send on time. More
// would save little, and a call may wait twice this long behind a slow sync
// (journal/cost-of-a-run.md).
constexpr Duration kTimerSlack = 50ms, kSoleTimerSlack = 150ms;

// The most that etcd advises. It has several copies of a table for a while after an edit.
constexpr uint64_t kFullQuota = uint64_t{8} << 30;
constexpr uint64_t kGosAddressSpace = uint64_t{1} << 30;
constexpr uint64_t kLeastMapping = 16 << 20;

// etcd maps its whole quota and a tenth more at once, and twice while it takes in a snapshot. It
// rounds that up to a power of two, or to whole GiB. It must all fit within `ulimit -v`.
uint64_t quota() {
  rlimit limit{RLIM_INFINITY};
  ::getrlimit(RLIMIT_AS, &limit);
  const uint64_t room = limit.rlim_cur - std::min<uint64_t>(limit.rlim_cur, kGosAddressSpace);
  return std::min(kFullQuota, std::bit_floor(std::max(room / 2, kLeastMapping)) / 11 * 10);
}

// In the gate's certificate, so that a relay cannot make one member pass for another.
std::string name_of(const Address& gate) {
  return fmt::format("m{:016x}", checksum(bytes_of(gate)));
}

std::string socket_for(const Address& gate) { return name_of(gate) + ":0"; }

std::filesystem::path find_etcd(const std::string& program) {
  // A bundle has its own, and a node that ssh or a batch job started may not have our PATH.
  if (auto ours = own_program().parent_path() / program; is_executable(ours)) return ours;
  if (auto found = find_program(program); !found.empty()) return found;
  throw UserError(
      fmt::format("cannot find the program {}.\n  Quorra keeps its decisions in etcd, and cannot "
                  "start without it.\n  Install Debian's etcd-server, or put etcd in PATH.",
                  program));
}

// The one address of the name that will be bound. Others of its addresses may be a stranger's.
std::string ip_of(const std::string& host) {
  HostPort address{host};
  const Endpoint bound = Endpoint::local_end_of(bind_socket(address).get());
  char ip[NI_MAXHOST] = "";
  getnameinfo(&bound.any, bound.size(), ip, sizeof ip, nullptr, 0, NI_NUMERICHOST);
  return ip;
}

std::unique_ptr<SocketFolder> makeshift_for(const std::filesystem::path& directory) {
  if (make_folder(directory) || !lacks_room(errno)) return nullptr;
  auto folder = std::make_unique<SocketFolder>(SocketFolder::InMemory{});
  spdlog::warn("there is no room to make {}, so {} stands in for it", directory.string(),
               folder->path().string());
  return folder;
}

}  // namespace

MemberProcess::MemberProcess(OsLoop& loop, const ManagerOptions& options)
    : loop_(loop),
      name_(options.name),
      makeshift_(makeshift_for(options.directory)),
      directory_(makeshift_ ? makeshift_->path() / "member"
                            : std::filesystem::absolute(options.directory)),
      program_(std::filesystem::absolute(find_etcd(options.program))),
      host_(options.listen.empty() ? ip_of(options.host) : options.host),
      ip_(options.listen.empty() ? host_ : ip_of(options.listen)),
      first_port_(options.first_port),
      credentials_(options.credentials),
      disk_(open_disk(directory_)),
      data_(directory_),
      was_alone_(std::ranges::count(disk_->list(), kAloneFile)),
      sockets_(directory_),
      client_port_(open_client_port()),
      peer_port_(open_peer_port()) {}

std::string MemberProcess::peer_url() const { return "unix://" + socket_for(peer_gate()); }

void MemberProcess::start(const JoinTicket& ticket, bool alone) {
  stop();
  if (is_out_of_room() && !is_there(path(MemberData::kName))) move_to_memory();
  note_alone(alone);
  const std::string data = memory_ ? MemberData::kName : data_.open();
  if (!memory_) disk_->sync_names();  // which throws if a successor may have missed that link
  const Descriptor log = open_log(path(kLog), 0600);
  log_start_ = end_of_log(path(kLog));
  const std::filesystem::path home = memory_ ? memory_->path_through_descriptor() : directory_;
  const Descriptor folder(open_file(home.c_str(), O_PATH | O_DIRECTORY));
  if (!folder)
    throw DiskError(fmt::format("cannot open {}: {}", data_folder().string(), error_text()));
  process_.emplace(
      ProcessSpec{.command = command(ticket, alone, data),
                  // With more, Go spends a third as much again on waking its threads. Each
                  // further arena would take 64 MB of address space.
                  .environment = {{"GOMAXPROCS", "1"}, {"GOGC", "300"}, {"MALLOC_ARENA_MAX", "1"}},
                  .output = log.get(),
                  .work_dir = sockets_.path_through_descriptor(),
                  .lent_folder = folder.get(),
                  // etcd reserves 128 MB for its log, and has no option against it. Told that the
                  // file system cannot preallocate, it uses sparse files.
                  .forbid_preallocation = true,
                  .timer_slack = alone ? kSoleTimerSlack : kTimerSlack});
}

// Go runs the timers that are due whenever anything wakes it.
void MemberProcess::nudge() const { sockets_.connect(kPeerSocket); }

std::string MemberProcess::why_it_ended() const {
  return explain_ending(program_.string() + " has exited", complaints_in(path(kLog), log_start_));
}

// Only a write shows a spent quota.
bool MemberProcess::is_out_of_room() const try {
  if (memory_) return false;
  replace_hint(path(kTrial), std::string(kLeastRoom, '.'));
  disk_->remove(kTrial);
  return disk_->free_bytes() < kLeastRoom;
} catch (const FileError& error) {
  return lacks_room(error.code());
}

void MemberProcess::move_to_memory() try {
  note_alone(false);
  memory_.emplace(SocketFolder::InMemory{});
  spdlog::warn("{} has no room, so etcd's data is kept in {}", directory_.string(),
               memory_->path().string());
} catch (const UserError& error) {
  spdlog::warn("{} has no room for etcd, and it {}", directory_.string(), error.what());
}

void MemberProcess::stop() {
  process_.reset();
  sockets_.remove(kClientSocket);
  sockets_.remove(kPeerSocket);
}

void MemberProcess::wipe() {
  stop();
  note_alone(false);
  memory_.reset();
  disk_->remove(kServedFile);
  data_.wipe();
  if (first_port_ == 0) peer_port_ = open_peer_port();
}

void MemberProcess::open_way_to(const ManagerStatus& other) {
  const Address& gate = other.peer_gate;
  if (const auto way = ways_out_.find(other.name);
      way != ways_out_.end() && way->second.address == gate)
    return;
  // On fixed ports, a member that has gone may have had the same address.
  std::erase_if(ways_out_, [&](const auto& way) { return way.second.address == gate; });
  ways_out_[other.name] = {
      gate,
      std::make_unique<Gate>(loop_, Gate::Way{sockets_, socket_for(gate), tls_as({}), kPeerSilence},
                             Gate::Destination{gate, name_of(gate)})};
}

void MemberProcess::check_sockets() const {
  if (!sockets_.intact())
    throw DiskError(sockets_.path().string() + ", which held etcd's sockets, has been emptied");
}

void MemberProcess::note_served() {
  if (!memory_) disk_->create(kServedFile);
}

bool MemberProcess::data_has_served() const {
  return std::ranges::count(disk_->list(), kServedFile);
}

void MemberProcess::trim_log() const {
  std::error_code ignored;
  if (std::filesystem::file_size(reach(path(kLog)), ignored) > kMaxLogBytes) {
    std::filesystem::resize_file(reach(path(kLog)), 0, ignored);
  }
}

std::pair<BoundPort, Address> MemberProcess::take_port(uint16_t index) const {
  HostPort address{ip_, static_cast<uint16_t>(first_port_ ? first_port_ + index : 0)};
  BoundPort port = bind_port(address, host_);
  return {std::move(port), HostPort{host_, address.port}.text()};
}

MemberProcess::Port MemberProcess::open_client_port() const {
  auto [port, address] = take_port(0);
  const Gate::Way way{sockets_, kClientSocket, tls_as({host_, ip_, "127.0.0.1"})};
  return {address, std::make_unique<Gate>(loop_, way, std::move(port))};
}

MemberProcess::Port MemberProcess::open_peer_port() const {
  auto [port, address] = take_port(1);
  const Gate::Way way{sockets_, kPeerSocket, tls_as({name_of(address)}), kPeerSilence};
  return {address, std::make_unique<Gate>(loop_, way, std::move(port))};
}

MutualTls MemberProcess::tls_as(const std::vector<std::string>& names) const {
  return mutual_tls(issue_certificate(credentials_, kEtcdPurpose, names));
}

void MemberProcess::note_alone(bool alone) {
  if (alone == was_alone_) return;
  if (!memory_) {
    alone ? void(disk_->create(kAloneFile)) : disk_->remove(kAloneFile);
    disk_->sync_names();
  }
  was_alone_ = alone;
}

std::vector<std::string> MemberProcess::command(const JoinTicket& ticket, bool alone,
                                                const std::string& data) const {
  return {program_, "--name=" + name_,
          // The first is for `ps` to show. The second counts, and no renaming can redirect it.
          "--data-dir=" + (data_folder() / data).string(),
          fmt::format("--data-dir={}/{}", kLentFolder, data),
          fmt::format("--listen-client-urls=unix://{}", kClientSocket),
          "--advertise-client-urls=" + client_url(),
          fmt::format("--listen-peer-urls=unix://{}", kPeerSocket),
          "--initial-advertise-peer-urls=" + peer_url(), "--initial-cluster=" + ticket.cluster,
          fmt::format("--initial-cluster-token={}-{}", ticket.generation.number,
                      ticket.generation.token),
          fmt::format("--initial-cluster-state={}", ticket.founding ? "new" : "existing"),
          // The member managers make their own checks, and etcd's would delay each change by five
          // seconds.
          "--strict-reconfig-check=false", "--pre-vote",
          // Even a sole member waits out an election timeout before it serves, though it has nobody
          // to lose an election to. Its timer slack keeps so short a heartbeat from costing more.
          alone ? "--heartbeat-interval=20" : "--heartbeat-interval=200",
          alone ? "--election-timeout=100" : "--election-timeout=1000",
          // It is etcd's log that makes a write durable, so its database can follow at leisure.
          "--backend-batch-interval=10s", "--auto-compaction-retention=30s",
          fmt::format("--quota-backend-bytes={}", quota()), "--snapshot-count=5000",
          "--max-snapshots=2", "--max-wals=2", "--logger=zap", "--log-level=error"};
}

}  // namespace quorra::cluster
