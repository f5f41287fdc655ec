#pragma once

#include <memory>
#include <optional>

#include "cluster/etcd/member_manager.h"
#include "platform/env/disk.h"
#include "platform/os/address.h"
#include "platform/os/process.h"

namespace quorra::cluster {

// One etcd member: its directory, certificates, ports and process. Throws UserError or DiskError.
class MemberProcess {
 public:
  explicit MemberProcess(const ManagerOptions& options);

  std::string client_url() const { return client_port_.url; }
  std::string peer_url() const { return peer_port_.url; }
  bool running() { return process_ && process_->running(); }
  pid_t pid() const { return process_ ? process_->pid() : 0; }

  // Starts or restarts it. With data, etcd ignores the ticket. `alone`: it is the only member.
  void start(const JoinTicket& ticket, bool alone);
  // Whether it last ran on this data as the only member, so that it cannot have outvoted another.
  bool was_alone() const { return was_alone_; }
  // Records on disk that etcd has served from this data.
  void note_served();
  // Whether note_served() was called for this data, by this process or an earlier one.
  bool data_has_served() const;
  // Stops it, deletes its data, and gives it a new peer URL unless its ports are fixed.
  void wipe();
  // Throws if another process took the client port while etcd was not listening there. The URL has
  // been announced, so only a new member manager can have another.
  void check_client_port() const;
  void trim_log() const;

 private:
  struct Port {
    Descriptor reservation;
    uint16_t number;
    std::string url;
    std::string listen_url;
  };

  Port reserve_port(uint16_t index) const;
  std::string path(std::string_view name) const { return directory_ / name; }
  void write_certificates();
  void note_alone(bool alone);
  std::vector<std::string> command(const JoinTicket& ticket, bool alone) const;

  const std::string name_;
  const std::filesystem::path directory_;
  const std::filesystem::path program_;
  const std::string host_;
  const std::string ip_;  // where it listens
  const uint16_t first_port_;
  const Credentials credentials_;
  const std::unique_ptr<Disk> disk_;
  bool was_alone_;
  const Port client_port_;
  Port peer_port_;
  std::optional<ChildProcess> process_;
};

}  // namespace quorra::cluster
