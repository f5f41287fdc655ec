#include "rank/store/shared_files.h"

#include <tuple>

#include "platform/base/errors.h"

namespace quorra::rank {

SharedFiles::Account* SharedFiles::find(const std::string& name) {
  const auto found = accounts_.find(name);
  return found == accounts_.end() || found->second.going ? nullptr : &found->second;
}

void SharedFiles::add(const std::string& name) {
  const std::lock_guard lock(mutex_);
  QUORRA_CHECK(!accounts_.contains(name) || inherited_.protects(name));
  ++accounts_[name].holders;
}

bool SharedFiles::resume(const std::string& name) {
  const std::lock_guard lock(mutex_);
  Account* account = find(name);
  if (!account || !account->open) return false;
  ++account->holders;
  return true;
}

void SharedFiles::finish(const std::string& name, uint64_t file_bytes) {
  const std::lock_guard lock(mutex_);
  Account& account = accounts_.at(name);
  account.bytes = file_bytes;
  --account.holders;
}

void SharedFiles::close(const std::string& name) {
  const std::lock_guard lock(mutex_);
  if (Account* account = find(name)) account->open = false;
}

bool SharedFiles::hold(const std::string& name, uint64_t bytes, bool new_holder) {
  const std::lock_guard lock(mutex_);
  Account* account = find(name);
  if (!account) return false;
  account->held_bytes += bytes;
  account->holders += new_holder;
  return true;
}

void SharedFiles::release(const std::string& name, uint64_t bytes, bool all) {
  const std::lock_guard lock(mutex_);
  Account& account = accounts_.at(name);
  QUORRA_CHECK(account.holders > 0 && account.held_bytes >= bytes);
  account.held_bytes -= bytes;
  account.holders -= all;
}

void SharedFiles::condemn(const std::string& name) {
  const std::lock_guard lock(mutex_);
  if (Account* account = find(name)) account->condemned = true, account->open = false;
}

uint64_t SharedFiles::waste() const {
  const std::lock_guard lock(mutex_);
  uint64_t bytes = 0;
  for (const auto& [name, account] : accounts_) bytes += account.waste();
  return bytes;
}

size_t SharedFiles::count() const {
  const std::lock_guard lock(mutex_);
  return accounts_.size();
}

std::map<std::string, uint64_t> SharedFiles::finished_bytes() const {
  const std::lock_guard lock(mutex_);
  std::map<std::string, uint64_t> bytes;
  for (const auto& [name, account] : accounts_) bytes[name] = account.bytes;
  return bytes;
}

bool SharedFiles::is_held(const std::string& name) const {
  const std::lock_guard lock(mutex_);
  return accounts_.contains(name) && accounts_.at(name).holders > 0;
}

std::optional<SharedFiles::Choice> SharedFiles::choose_to_empty(uint64_t allowed_waste,
                                                                bool or_condemned) {
  const std::lock_guard lock(mutex_);
  uint64_t staying = 0;
  for (const auto& [name, account] : accounts_) staying += (account.holders > 0) * account.waste();
  const bool too_much = staying > allowed_waste;
  const auto cost = [](const Account& account) {
    return std::tuple(account.times_chosen, double(account.held_bytes) / double(account.bytes + 1));
  };
  auto best = accounts_.end();
  for (auto it = accounts_.begin(); it != accounts_.end(); ++it) {
    const Account& account = it->second;
    const bool is_due = (or_condemned && account.condemned) || (too_much && account.waste() > 0);
    if (account.holders == 0 || !is_due || inherited_.protects(it->first)) continue;
    if (best == accounts_.end() || cost(account) < cost(best->second)) best = it;
  }
  if (best == accounts_.end()) return std::nullopt;
  best->second.open = false;
  ++best->second.times_chosen;
  return Choice{best->first, best->second.held_bytes};
}

std::vector<std::string> SharedFiles::take_unheld() {
  const std::lock_guard lock(mutex_);
  std::vector<std::string> names;
  for (auto& [name, account] : accounts_) {
    if (account.holders > 0 || account.going || inherited_.protects(name)) continue;
    account.going = true;
    names.push_back(name);
  }
  return names;
}

void SharedFiles::forget(const std::string& name) {
  const std::lock_guard lock(mutex_);
  accounts_.erase(name);
}

}  // namespace quorra::rank
