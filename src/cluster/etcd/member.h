#pragma once

#include <map>
#include <memory>
#include <optional>

#include "cluster/etcd/gate.h"
#include "cluster/etcd/member_data.h"
#include "cluster/etcd/member_manager.h"
#include "platform/env/disk.h"
#include "platform/os/address.h"
#include "platform/os/process.h"

namespace quorra::cluster {

// One etcd member: its directory, its process, and the gates through which all its traffic passes.
// etcd itself has only Unix sockets. Throws UserError or DiskError.
//
// No map can be shown without etcd, and etcd cannot run without writing. So a member that begins
// without data on a full disk keeps its data in memory, until it is wiped or its manager ends. That
// is no more than the forgetting which the protocol allows for.
class MemberProcess {
 public:
  MemberProcess(OsLoop& loop, const ManagerOptions& options);

  std::string client_url() const { return "https://" + client_port_.address; }
  // The same for every member, each of which has a socket of that name, leading to peer_gate().
  std::string peer_url() const;
  const Address& peer_gate() const { return peer_port_.address; }
  bool running() { return process_ && process_->running(); }
  pid_t pid() const { return process_ ? process_->pid() : 0; }
  // From its log, once it is not running.
  std::string why_it_ended() const;

  // Starts or restarts it. With data, etcd ignores the ticket. `alone`: it is the only member.
  void start(const JoinTicket& ticket, bool alone);
  // Makes it act now on any timers that are due, which would otherwise be late.
  void nudge() const;
  // Whether it last ran on this data as the only member, so that it cannot have outvoted another.
  bool was_alone() const { return was_alone_; }
  // Records on disk that etcd has served from this data.
  void note_served();
  // Whether note_served() was called for this data, by this process or an earlier one.
  bool data_has_served() const;
  // Whether its data is on a disk that has no room left for it.
  bool is_out_of_room() const;
  // Stops it, deletes its data, and gives it a new peer URL unless its ports are fixed.
  void wipe();
  // Lets etcd dial another member, in place of any earlier one of that name.
  void open_way_to(const ManagerStatus& other);
  // Throws if its sockets have been deleted. A new member manager makes new ones.
  void check_sockets() const;
  void trim_log() const;

 private:
  struct Port {
    Address address;
    std::unique_ptr<Gate> gate;
  };

  // Gives the port, and its address as others reach it.
  std::pair<BoundPort, Address> take_port(uint16_t index) const;
  Port open_client_port() const;
  Port open_peer_port() const;
  MutualTls tls_as(const std::vector<std::string>& names) const;
  void stop();
  std::string path(std::string_view name) const { return directory_ / name; }
  std::filesystem::path data_folder() const { return memory_ ? memory_->path() : directory_; }
  void note_alone(bool alone);
  void move_to_memory();
  std::vector<std::string> command(const JoinTicket& ticket, bool alone,
                                   const std::string& data) const;

  OsLoop& loop_;
  const std::string name_;
  const std::unique_ptr<SocketFolder> makeshift_;  // if there was no room to make its directory
  const std::filesystem::path directory_;
  const std::filesystem::path program_;
  const std::string host_;
  const std::string ip_;  // where it listens
  const uint16_t first_port_;
  const Credentials credentials_;
  const std::unique_ptr<Disk> disk_;
  const MemberData data_;
  bool was_alone_;
  const SocketFolder sockets_;
  std::optional<SocketFolder> memory_;  // with its data, if that is not on disk
  const Port client_port_;
  Port peer_port_;
  std::map<std::string, Port> ways_out_;  // by member
  std::optional<ChildProcess> process_;
  uintmax_t log_start_ = 0;  // of that process
};

}  // namespace quorra::cluster
