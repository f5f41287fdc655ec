#include "cli/node/node.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <csignal>

#include "cluster/custody/stamp.h"
#include "cluster/supervisor/processes.h"
#include "platform/os/held_folder.h"
#include "platform/os/os_file.h"
#include "platform/os/tripwire.h"
#include "rank/store/ledger_file.h"
#include "study/directory/origin.h"
#include "study/directory/trust.h"
#include "study/directory/whereabouts.h"

namespace quorra::cli {
namespace {

// The housekeeper makes its rounds quickly while anything is changing, and otherwise slowly.
constexpr Duration kQuickRound = 100ms;
constexpr Duration kCalmRound = 500ms;
constexpr Duration kCalmAfter = 3s;
constexpr Duration kCheckPeriod = 1s;
constexpr Duration kBetweenErrors = 10s;
constexpr Duration kCallerRemembered = 30s;  // a solver that waits calls far more often
constexpr Duration kLastMoment = 100ms;
// A supervisor whose lock file was deleted has so many checks to put it back.
constexpr int kMissesWithoutFile = 10;

cluster::NodeSpec spec_of(const cluster::Roster& roster, const std::string& name) {
  if (auto spec = roster.spec(name)) return *spec;
  throw UserError(fmt::format("the study has no node called {}.", name));
}

// A restored study inherits its original's data only if that data is a copy too, or if it has the
// original's place. Otherwise the original may merely have been renamed.
bool inherits(const study::DataOwner& us, const study::DataOwner& original) {
  return !us.data.is(original.data) || us.study.path == original.study.path ||
         us.study.has_numbers_of(original.study);
}

// Whether this study has been moved aside for a restored one, which inherits that data but may not
// have started yet.
bool has_an_heir(const study::DataOwner& us, const study::DataOwner& recorded,
                 const std::string& rank) try {
  if (recorded.study.path == us.study.path) return false;
  const study::StudyDirectory heir(recorded.study.path);
  if (!std::ranges::count(heir.earlier_timelines(), us.timeline)) return false;
  const cluster::Roster roster(heir, cluster::Roster::Changes::kInMemory);
  const std::optional<cluster::NodeSpec> spec = roster.spec(rank);
  return spec && is_same_file(roster.data_dir(*spec), us.data.path);
} catch (const UserError&) {
  return false;
}

std::optional<protocol::Ledger> ledger_in(const std::filesystem::path& folder,
                                          const study::StudyDirectory& directory,
                                          const std::string& rank) try {
  protocol::Ledger ledger(directory.layout().shards());
  std::vector<std::filesystem::path> files{folder / rank::LedgerFile::kName};
  std::ranges::copy_if(list_folder(folder), std::back_inserter(files), [](const auto& file) {
    return rank::LedgerFile::is_set_aside(file.filename().string());
  });
  for (const std::filesystem::path& file : files) {
    if (ledger.head().index > 0) break;
    rank::LedgerFile::read(bytes_of(read_file(file).value_or("")), directory.identity().study_id,
                           rank, ledger);
  }
  return ledger;
} catch (const FileError& error) {
  if (!means_damage(error.code())) throw;
  return std::nullopt;
}

}  // namespace

Node::Node(const study::StudyDirectory& directory, const std::string& name)
    : directory_(directory),
      roster_(directory_),
      study_(cluster::last_started(roster_)),
      spec_(spec_of(roster_, name)),
      data_dir_(roster_.data_dir(spec_)),
      last_status_(roster_.node_status(name)),
      stop_requested_(cluster::catch_stop_signals()) {
  hold_data_folder();
  server_ = study_.server;
  if (spec_.role == cluster::Role::kRank)
    cluster::check_stamp(roster_, spec_, [&] {
      return ledger_in(roster_.data_dir(spec_), roster_.directory(), spec_.name);
    });
  take_data_dir();
  // If it cannot be created, a role that needs the directory says so.
  if (spec_.role != cluster::Role::kLauncher) make_folder(data_dir_);
  exchange_with_roster();
  housekeeper_ = std::jthread([this](const std::stop_token& stop) { keep_house(stop); });
}

// The program holds its folders until it exits.
void Node::hold_data_folder() const {
  const std::string& folder = spec_.host_config.data_dir;
  if (folder.empty() || study::Trust(directory_.path()).make_data_folder(folder) || !keeps_data())
    return;
  throw FileError(
      fmt::format("cannot create {}: {}.\n  Check that its disk has room, and that you may write "
                  "there.",
                  folder, error_text()),
      errno);
}

bool Node::keeps_data() const {
  return spec_.role == cluster::Role::kRank || spec_.role == cluster::Role::kEtcd;
}

bool Node::follows_the_roster() const {
  return spec_.role == cluster::Role::kCoordinator || spec_.role == cluster::Role::kEtcd;
}

void Node::take_data_dir() {
  if (!keeps_data()) return;
  const std::optional<std::filesystem::path> linked = directory_.place_outside(data_dir_);
  if (spec_.host_config.data_dir.empty() && !linked) return;
  const study::Trust trust(directory_.path());
  trust.check_entry(data_dir_, 1);
  if (std::error_code error; std::filesystem::is_symlink(reach(data_dir_), error))
    trust.hold(data_dir_);
  const std::string place = linked.value_or(data_dir_);
  data_lock_ = cluster::NodeLock::try_take(directory_, place + ".lock", [] {
    spdlog::warn("another process has taken this node's data");
    ::kill(::getpid(), SIGTERM);
  });
  make_folder(data_dir_);
  const study::DataOwner us{directory_.timeline(), study::Folder::at(directory_.path()),
                            study::Folder::at(place)};
  const std::optional<study::DataOwner> recorded = study::owner_of(place);
  const std::optional<study::DataOwner> owner = recorded ? recorded : cluster::stamped_owner(place);
  const bool ours = owner && owner->timeline == us.timeline;
  // etcd keeps each timeline's keys apart, and may forget them, so its data needs no owner.
  const bool may_take = spec_.role == cluster::Role::kEtcd || !owner ||
                        (ours && !has_an_heir(us, *owner, spec_.name)) ||
                        (std::ranges::count(directory_.earlier_timelines(), owner->timeline) &&
                         inherits(us, *owner)) ||
                        roster_.starts(spec_.name) == cluster::Roster::kAnyStarts;
  if (!data_lock_ || !may_take) {
    throw UserError(fmt::format(
        "{} {} another copy of this study, so it was left alone.\n  Stop that copy, and put this "
        "one's own data there. Only if that copy has been deleted, `quorra restore --force` takes "
        "the data as it is.",
        data_dir_.string(), data_lock_ ? "belongs to" : "is in use by"));
  }
  data_lock_->hold_until_exit();
  try {
    if (spec_.role == cluster::Role::kRank && recorded != us) study::record_owner(place, us);
  } catch (const FileError&) {
    if (!ours) throw;  // a study that was only renamed must be able to start on a full disk
  }
}

const std::string& Node::listen_host() const {
  return spec_.host_config.listen.empty() ? spec_.host_config.host : spec_.host_config.listen;
}

uint16_t Node::port_of(const std::string& address) {
  return static_cast<uint16_t>(std::atoi(address.c_str() + address.rfind(':') + 1));
}

std::unique_ptr<OsNetwork> Node::open_network(OsLoop& loop) const {
  return bind_port(0, last_status_.address, [&](uint16_t port) {
    return std::make_unique<OsNetwork>(loop, directory_.credentials(),
                                       fmt::format("{}:{}", listen_host(), port),
                                       spec_.host_config.host);
  });
}

protocol::NodeCard Node::card(const OsNetwork& network) const {
  return {.name = spec_.name,
          .address = network.address(),
          .host = spec_.host_config.host,
          .dir = data_dir_,
          .pid = static_cast<uint32_t>(::getpid())};
}

void Node::announce(const protocol::NodeCard& card, const std::string& problem) {
  const std::lock_guard lock(mutex_);
  node_status_ = {card.address, card.url, card.dir, static_cast<int>(card.pid), problem};
  disturbed_ = Time::clock::now();
  disturbance_.notify_one();
}

void Node::announce_recovery() {
  const std::lock_guard lock(mutex_);
  node_status_ = last_status_;
  node_status_->pid = ::getpid();
  node_status_->recovering = true;
  disturbed_ = Time::clock::now();
  disturbance_.notify_one();
}

void Node::announce_standing(std::set<std::string> voters, bool has_runs) {
  const std::lock_guard lock(mutex_);
  voters_ = std::move(voters);
  has_runs_ = has_runs;
}

void Node::note_progress_of_recovery() {
  const std::lock_guard lock(mutex_);
  if (node_status_ && node_status_->recovering) node_status_->bytes_read = bytes_read_from_files();
}

std::map<std::string, cluster::NodeStatus> Node::etcd_members() const {
  const std::lock_guard lock(mutex_);
  return etcd_members_;
}

cluster::HostPlan Node::host_plan() const {
  const std::lock_guard lock(mutex_);
  return host_plan_;
}

void Node::run(OsLoop& loop, Task before_stop, const Task& on_stopped) {
  try {
    exchange_with_roster();  // so that no node is seen at work before its address is known
  } catch (const UserError&) {
    // The housekeeper tries again, and says why it cannot.
  }
  asio::posix::stream_descriptor stop_event(loop.context(),
                                            fcntl(cluster::stop_event(), F_DUPFD_CLOEXEC, 0));
  const Lifetime running;
  stop_event.async_wait(stop_event.wait_read, running.guard([&](boost::system::error_code) {
    if (!before_stop) return loop.stop();
    before_stop();
    loop.after(study_stops() ? kLastMoment / 4 : kLastMoment, [&loop] { loop.stop(); });
  }));
  loop.run();
  if (on_stopped) on_stopped();
  loop.finish_work();
}

// Then nobody is waiting to take this node's place.
bool Node::study_stops() {
  const std::unique_lock lock(roster_mutex_, std::try_to_lock);
  if (!lock) return false;
  roster_.map().refresh(cluster::Roster::kModeKey);
  return roster_.mode().kind == cluster::ServerMode::Kind::kDown;
}

void Node::keep_house(const std::stop_token& stop) {
  cluster::Restarter restarter(directory_, roster_);
  const std::string supervisor = cluster::supervisor_name(spec_.host_config.host);
  const std::filesystem::path supervisor_lock = roster_.lock_file(supervisor);
  int misses = 0;
  std::optional<int> supervisors_pid;
  Tripwire tripwire({directory_.path(), directory_.path() / study::Entry::kRoster});
  Time next_check = Time::clock::now() + kCheckPeriod, next_error;
  while (!stop.stop_requested()) {
    await_round(stop);
    const Time now = Time::clock::now();
    try {
      exchange_with_roster();
      if (is_outdated()) {
        ::kill(::getpid(), SIGTERM);
        return;
      }
      if (now < next_check || stop_requested_) continue;
      next_check = now + kCheckPeriod;
      note_progress_of_recovery();
      if ((spec_.role == cluster::Role::kLauncher || tripwire.is_tripped()) && abandoned()) {
        ::kill(::getpid(), SIGTERM);
        continue;
      }
      if (spec_.role == cluster::Role::kSupervisor) continue;
      // It must be missed twice, so that whoever is killing everything gets to this node first.
      restarter.reap();
      // One that started this node is alive for as long as it is the parent.
      if (supervisors_pid <= 1 || supervisors_pid != ::getppid())
        supervisors_pid = cluster::NodeLock::holder(supervisor_lock);
      misses = supervisors_pid ? 0 : misses + 1;
      if (misses >= 2 && (is_there(supervisor_lock) || misses >= kMissesWithoutFile)) {
        const std::lock_guard roster_lock(roster_mutex_);
        // That of a drained host would stop its other nodes, but has no use for a launcher.
        const cluster::NodeSpec spec = spec_of(roster_, supervisor);
        if (spec_.role != cluster::Role::kLauncher ||
            spec.state == cluster::NodeSpec::State::kActive)
          restarter.keep(spec);
      }
    } catch (const UserError& error) {
      if (now < next_error) continue;
      next_error = now + kBetweenErrors;
      spdlog::error(error.what());
    }
  }
}

void Node::await_round(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  const Time last = disturbed_;
  const bool calm = Time::clock::now() - last > kCalmAfter;
  const Duration calm_round = follows_the_roster() ? kCalmRound : kCheckPeriod;
  disturbance_.wait_for(lock, stop, calm ? calm_round : kQuickRound,
                        [&] { return disturbed_ != last; });
}

void Node::exchange_with_roster() {
  const std::lock_guard roster_lock(roster_mutex_);
  if (follows_the_roster()) roster_.refresh();
  std::unique_lock lock(mutex_);
  if (std::exchange(changes_seen_, roster_.map().changes()) != roster_.map().changes()) {
    disturbed_ = Time::clock::now();
    // The supervisors start and stop nodes by the newest keys, so the members must count by those.
    if (roster_.start_keys()) server_ = cluster::start_keys(roster_).server;
    if (spec_.role == cluster::Role::kCoordinator) host_plan_ = {roster_, server_};
    etcd_members_.clear();
    for (const cluster::NodeSpec& spec : roster_.wanted_nodes(server_)) {
      if (spec.role == cluster::Role::kEtcd)
        etcd_members_[spec.name] = roster_.node_status(spec.name);
    }
  }
  if (node_status_)
    node_status_->hears_another_release =
        Time::clock::now() - kCallerRemembered < last_call_from_another_release();
  const std::optional<cluster::NodeStatus> node_status = node_status_;
  const std::set<std::string> voters = std::exchange(voters_, {});
  const bool has_first_runs = has_runs_ && !std::exchange(has_noted_runs_, true);
  lock.unlock();
  if (node_status && *node_status != roster_.node_status(spec_.name)) {
    roster_.set(spec_.name, *node_status);
  }
  if (has_first_runs && !study::has_noted_runs(directory_.path()))
    study::note_reached(directory_.path(), study::Reached::kSomeRuns);
  if (!voters.empty()) roster_.set_voters(voters);
}

// A coordinator cannot change its etcd while it runs, so it is started afresh.
bool Node::is_outdated() {
  const std::lock_guard lock(mutex_);
  if (spec_.role != cluster::Role::kCoordinator || server_.etcd == study_.server.etcd) return false;
  spdlog::info("server.etcd has changed, so it restarts");
  return true;
}

// The study's directory has been replaced, the node has been given to another host, or the `quorra
// run` that wanted a launcher has died.
bool Node::abandoned() {
  if (directory_.is_replaced()) return true;
  const std::lock_guard roster_lock(roster_mutex_);
  const std::string& host = spec_.host_config.host;
  roster_.map().refresh(spec_.name + cluster::Roster::kSpecSuffix);
  if (const std::string now = roster_.spec(spec_.name).value_or(spec_).host_config.host;
      now != host) {
    spdlog::warn("{} now belongs to {}", spec_.name, now);
    return true;
  }
  return spec_.role == cluster::Role::kLauncher && roster_.run_has_ended(host);
}

}  // namespace quorra::cli
