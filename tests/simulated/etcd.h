#pragma once

#include "platform/env/meta_store.h"
#include "simulated/node.h"

namespace quorra::simulated {

// An etcd cluster as its clients see it. To cut a node off from it, cut that node from kAddress.
class Etcd {
 public:
  static constexpr char kAddress[] = "etcd";

  explicit Etcd(World& world) : world_(world) {}

  // For any process of `node`. Don't run the world once it is gone.
  std::unique_ptr<MetaStore> client(Node& node);

  Duration latency = 1ms;
  // That a request gets no answer. It is then lost, or applied at once, or applied seconds later.
  double unknown_chance = 0;
  // A request that would read more takes too long, and gets no answer.
  size_t most_values_read = SIZE_MAX;
  size_t values_read = 0;
  // Or else each is lost, and is given up after some seconds. All other requests are served.
  bool serves_renewals = true;
  // While unavailable it answers nothing. Afterwards every lease starts afresh.
  void set_available(bool available);
  // For a checker: it takes no time, and works while etcd is unavailable.
  std::vector<std::string> peek_under(const std::string& prefix) const;
  std::map<std::string, std::string> peek_at(const std::vector<std::string>& prefixes) const;
  size_t changes() const { return history_.size(); }
  // Undoes the last `changes` transactions or expiries, like a quorum that lacks them.
  void forget(size_t changes);
  // Goes back to when changes() was this.
  void forget_since(size_t then) { forget(changes() - std::min(then, changes())); }
  // In one of the values whose keys begin so. etcd notices nothing.
  void flip_bit(const std::string& prefix);
  // Like a new cluster.
  void forget_everything();
  size_t times_forgotten() const { return times_forgotten_; }

 private:
  class Client;
  struct Value {
    std::string bytes;
    MetaStore::Lease lease = 0;
  };
  struct Term {
    Duration lifetime;
    Time ends;
    bool lapsed = false;
  };
  // The values that keys had before one change.
  using Undo = std::map<std::string, std::optional<Value>>;

  std::optional<MetaStore::Result> transact(const MetaStore::Transaction& transaction);
  MetaStore::Lease grant(Duration lifetime);
  bool renew(MetaStore::Lease lease);
  bool alive(MetaStore::Lease lease) const;
  void expire_leases();
  void set(const std::string& key, std::optional<Value> value, Undo& undo);
  std::vector<std::string> keys_under(const std::string& prefix) const;

  World& world_;
  bool available_ = true;
  std::map<std::string, Value> values_;
  std::map<MetaStore::Lease, Term> leases_;
  std::vector<Undo> history_;
  size_t times_forgotten_ = 0;
};

}  // namespace quorra::simulated
