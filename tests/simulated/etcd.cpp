#include "simulated/etcd.h"

#include <algorithm>

#include "platform/base/errors.h"

namespace quorra::simulated {

class Etcd::Client final : public MetaStore {
 public:
  Client(Etcd& etcd, Node& node) : etcd_(etcd), node_(node) {}

  void transact(Transaction transaction, std::function<void(std::optional<Result>)> done) override {
    QUORRA_CHECK(transaction.expect.size() + transaction.erase_prefixes.size() +
                     transaction.puts.size() + transaction.read_prefixes.size() <=
                 100);
    call<Result>([this, transaction] { return etcd_.transact(transaction); }, std::move(done));
  }
  void grant_lease(Duration lifetime, std::function<void(std::optional<Lease>)> done) override {
    call<Lease>([this, lifetime] { return etcd_.grant(lifetime); }, std::move(done));
  }
  void renew_lease(Lease lease, std::function<void(std::optional<bool>)> done) override {
    if (!etcd_.serves_renewals) return node_.after(3 * kTimeout, [done] { done(std::nullopt); });
    call<bool>([this, lease] { return etcd_.renew(lease); }, std::move(done));
  }

 private:
  static constexpr Duration kTimeout = 2s;

  template <class T>
  void call(std::function<std::optional<T>()> request, std::function<void(std::optional<T>)> done) {
    if (!node_.running()) return;
    World& world = node_.world();
    const bool unknown = world.chance(etcd_.unknown_chance);
    const bool lost = unknown && world.chance(0.3);
    const Duration delay = world.around(unknown && world.chance(0.5) ? kTimeout : etcd_.latency);
    const auto reply = [this, &world, process = node_.process(), done](Duration after,
                                                                       std::optional<T> answer) {
      world.after(after, [=, this] { node_.run_in(process, [=] { done(answer); }); });
    };
    if (unknown) reply(Duration(world.below(kTimeout.count())), std::nullopt);
    world.after(delay, [=, this, &world] {
      std::optional<T> answer;
      if (!lost && etcd_.available_ && node_.fabric().reaches(node_.address(), kAddress)) {
        etcd_.expire_leases();
        answer = request();
      }
      if (!node_.fabric().reaches(kAddress, node_.address())) answer.reset();
      if (!unknown) reply(answer ? world.around(etcd_.latency) : kTimeout, answer);
    });
  }

  Etcd& etcd_;
  Node& node_;
};

std::unique_ptr<MetaStore> Etcd::client(Node& node) {
  return std::make_unique<Client>(*this, node);
}

void Etcd::set_available(bool available) {
  if (std::exchange(available_, available) || !available) return;
  for (auto& [lease, term] : leases_) term.ends = world_.now() + term.lifetime;
}

void Etcd::forget(size_t changes) {
  times_forgotten_ += changes > 0;
  for (; changes > 0 && !history_.empty(); --changes, history_.pop_back()) {
    Undo ignored;
    for (const auto& [key, value] : history_.back()) {
      set(key, value, ignored);
      if (!value || value->lease == 0) continue;
      Term& term = leases_.at(value->lease);
      term = {term.lifetime, world_.now() + term.lifetime};
    }
  }
}

void Etcd::forget_everything() {
  ++times_forgotten_;
  values_.clear();
  leases_.clear();
  history_.clear();
}

std::optional<MetaStore::Result> Etcd::transact(const MetaStore::Transaction& transaction) {
  MetaStore::Result result;
  result.succeeded = std::ranges::all_of(transaction.expect, [&](const auto& expectation) {
    const auto found = values_.find(expectation.key);
    return found == values_.end() ? !expectation.value : expectation.value == found->second.bytes;
  });
  if (result.succeeded) {
    for (const auto& put : transaction.puts) {
      if (put.lease != 0 && !alive(put.lease)) return std::nullopt;
      for (const auto& prefix : transaction.erase_prefixes)
        QUORRA_CHECK(!put.key.starts_with(prefix));
    }
    Undo undo;
    for (const auto& prefix : transaction.erase_prefixes) {
      for (const auto& key : keys_under(prefix)) set(key, std::nullopt, undo);
    }
    for (const auto& put : transaction.puts) set(put.key, Value{put.value, put.lease}, undo);
    if (!undo.empty()) history_.push_back(std::move(undo));
  }
  for (const auto& prefix : transaction.read_prefixes) {
    for (const auto& key : keys_under(prefix)) result.values[key] = values_[key].bytes;
  }
  if (result.values.size() > most_values_read) return std::nullopt;
  values_read += result.values.size();
  return result;
}

std::vector<std::string> Etcd::peek_under(const std::string& prefix) const {
  std::vector<std::string> values;
  for (const auto& key : keys_under(prefix)) values.push_back(values_.at(key).bytes);
  return values;
}

std::map<std::string, std::string> Etcd::peek_at(const std::vector<std::string>& prefixes) const {
  std::map<std::string, std::string> values;
  for (const std::string& prefix : prefixes) {
    for (const auto& key : keys_under(prefix)) values[key] = values_.at(key).bytes;
  }
  return values;
}

void Etcd::flip_bit(const std::string& prefix) {
  const std::vector<std::string> keys = keys_under(prefix);
  std::string& bytes = values_.at(world_.pick(keys)).bytes;
  bytes[world_.below(bytes.size())] ^= static_cast<char>(1 << world_.below(8));
}

MetaStore::Lease Etcd::grant(Duration lifetime) {
  const auto lease = static_cast<MetaStore::Lease>(world_.random() >> 1 | 1);
  leases_[lease] = {lifetime, world_.now() + lifetime};
  return lease;
}

bool Etcd::alive(MetaStore::Lease lease) const {
  return leases_.contains(lease) && !leases_.at(lease).lapsed;
}

bool Etcd::renew(MetaStore::Lease lease) {
  if (!alive(lease)) return false;
  leases_[lease].ends = world_.now() + leases_[lease].lifetime;
  return true;
}

void Etcd::expire_leases() {
  for (auto& [lease, term] : leases_) {
    if (term.lapsed || term.ends > world_.now()) continue;
    term.lapsed = true;
    Undo undo;
    for (const auto& key : keys_under("")) {
      if (values_[key].lease == lease) set(key, std::nullopt, undo);
    }
    if (!undo.empty()) history_.push_back(std::move(undo));
  }
}

void Etcd::set(const std::string& key, std::optional<Value> value, Undo& undo) {
  auto old = values_.extract(key);
  undo.try_emplace(key, old ? std::optional(std::move(old.mapped())) : std::nullopt);
  if (value) values_[key] = std::move(*value);
}

std::vector<std::string> Etcd::keys_under(const std::string& prefix) const {
  std::vector<std::string> keys;
  for (auto at = values_.lower_bound(prefix); at != values_.end() && at->first.starts_with(prefix);
       ++at) {
    keys.push_back(at->first);
  }
  return keys;
}

}  // namespace quorra::simulated
