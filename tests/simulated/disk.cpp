#include "simulated/disk.h"

#include <algorithm>
#include <ranges>

#include "platform/base/errors.h"

namespace quorra::simulated {

class SimulatedDisk::Handle final : public File {
 public:
  Handle(SimulatedDisk& disk, std::shared_ptr<Inode> inode, std::string name)
      : disk_(disk), inode_(std::move(inode)), name_(std::move(name)) {}

  uint64_t size() const override { return std::min(true_size(), disk_.shown_size(*inode_, name_)); }

  // Damage does not change it.
  uint64_t version() const override { return inode_->number << 32 | size(); }

  void read(uint64_t offset, MutableBytes out) const override {
    if (disk_.broken_.contains(inode_)) throw Unreadable("input/output error");
    if (offset > true_size() || out.size() > true_size() - offset)
      throw CorruptData("a file ends too soon");
    const auto [first, end] = disk_.unreadable_part(*inode_);
    if (offset < end && (first < offset + out.size() || end == SIZE_MAX))
      throw Unreadable("input/output error");
    const Misreading fault = disk_.misreading_of(name_);
    if (fault == Misreading::kError) throw Unreadable("input/output error");
    if (fault == Misreading::kShort) throw CorruptData("a file ends too soon");
    disk_.bytes_read += out.size();
    std::copy_n(inode_->data.begin() + offset, out.size(), out.begin());
    if (fault == Misreading::kZeros) std::ranges::fill(out, std::byte{0});
    if (fault == Misreading::kWrongByte && !out.empty()) out.back() ^= std::byte{1};
  }

  void append(uint64_t offset, std::span<const ByteView> pieces) override {
    Bytes joined;
    for (const ByteView piece : pieces) joined.insert(joined.end(), piece.begin(), piece.end());
    if (offset > inode_->data.size()) inode_->data.resize(offset);
    if (const auto within = std::min(std::ssize(joined), ptrdiff_t(inode_->data.size() - offset))) {
      overwrite(offset, ByteView(joined).first(within));
      joined.erase(joined.begin(), joined.begin() + within);
    }
    const auto end = joined.begin() + std::min<uint64_t>(joined.size(), room());
    const auto middle = joined.begin() + (end - joined.begin()) / 2;
    inode_->data.insert(inode_->data.end(), joined.begin(), middle);
    disk_.count_change();
    inode_->data.insert(inode_->data.end(), middle, end);
    if (end != joined.end()) refuse();
  }

  void reserve(uint64_t bytes) override {
    if (!disk_.can_reserve) return;
    if (bytes > room()) refuse();
    inode_->reserved = std::max(inode_->reserved, true_size() + bytes);
  }

  void overwrite(uint64_t offset, ByteView bytes) override {
    QUORRA_CHECK(offset + bytes.size() <= true_size());
    if (offset < inode_->synced) {
      if (disk_.copies_on_write && bytes.size() > disk_.room()) refuse();
      const auto first = inode_->data.begin() + offset;
      inode_->unsynced_changes.emplace_back(offset, Bytes(first, first + std::ssize(bytes)));
    }
    const auto middle = bytes.begin() + std::ssize(bytes) / 2;
    const auto rest = std::copy(bytes.begin(), middle, inode_->data.begin() + offset);
    disk_.count_change();
    std::copy(middle, bytes.end(), rest);
  }

  void sync() override {
    disk_.count_change();
    const Undo changes = std::exchange(inode_->unsynced_changes, {});
    refused_ |= disk_.full_at_sync && (inode_->synced < true_size() || !changes.empty());
    failed_ |= disk_.failing_syncs || refused_;
    if (failed_) inode_->never_stored.emplace_back(inode_->synced, true_size());
    if (failed_) std::ranges::copy(changes, std::back_inserter(inode_->lost_changes));
    if (inode_->synced != true_size()) inode_->synced_sizes.push_back(true_size());
    inode_->synced = true_size();
    if (refused_) refuse();
    if (failed_) throw DiskFault("input/output error");
  }

  void drop_cache() override { inode_->drop_cache(); }

 private:
  [[noreturn]] void refuse() {
    disk_.refused_at = disk_.world_.now();
    throw DiskFull("no space left on device");
  }

  uint64_t room() const {
    const uint64_t own = inode_->reserved - std::min(inode_->reserved, true_size());
    return own + std::min(disk_.room(), UINT64_MAX - own);
  }

  uint64_t true_size() const {
    if (disk_.broken_.contains(inode_)) throw DiskFault("input/output error");
    return inode_->data.size();
  }

  SimulatedDisk& disk_;
  std::shared_ptr<Inode> inode_;
  std::string name_;
  bool failed_ = false;
  bool refused_ = false;
};

void SimulatedDisk::Inode::undo(const Undo& changes) {
  for (const auto& [offset, old] : changes | std::views::reverse) {
    for (size_t i = 0; i < old.size() && offset + i < data.size(); ++i) data[offset + i] = old[i];
  }
}

void SimulatedDisk::Inode::drop_cache() {
  undo(std::exchange(lost_changes, {}));
  for (const auto& [first, end] : std::exchange(never_stored, {})) {
    std::fill(data.begin() + first, data.begin() + end, std::byte{0});
  }
}

void SimulatedDisk::cut_power() {
  reopen();
  for (const Names& change : state_.unsynced) {
    if (world_.chance(0.5)) apply(change, state_.durable_names);
  }
  state_.unsynced.clear();
  state_.names = state_.durable_names;
  for (const auto& [name, inode] : state_.names) tear(*inode);
}

void SimulatedDisk::tear(Inode& inode) {
  for (auto& [offset, old] : inode.unsynced_changes) {
    if (world_.chance(0.5)) old.resize(world_.chance(0.5) ? 0 : world_.below(old.size() + 1));
  }
  inode.undo(std::exchange(inode.unsynced_changes, {}));
  inode.drop_cache();
  const size_t point = inode.synced + world_.below(inode.data.size() - inode.synced + 1);
  switch (world_.below(5)) {
    case 0:
      break;
    case 1:
      inode.data.resize(point);
      break;
    case 2:
      std::fill_n(inode.data.begin() + point, (inode.data.size() - point + 1) / 2, std::byte{0});
      break;
    default:
      inode.data.resize(inode.synced);
  }
  inode.synced = inode.data.size();
}

SimulatedDisk::Image SimulatedDisk::image() const {
  Image image;
  for (const auto& [name, inode] : (at_crash_ ? *at_crash_ : state_).names)
    image[name] = readable(*inode);
  return image;
}

SimulatedDisk::Image SimulatedDisk::durable_image() const {
  Image image;
  for (const auto& [name, inode] : (at_crash_ ? *at_crash_ : state_).durable_names) {
    Inode stored = *inode;
    stored.undo(stored.unsynced_changes);
    stored.drop_cache();
    stored.data.resize(stored.synced);
    image[name] = readable(stored);
  }
  return image;
}

void SimulatedDisk::restore(const Image& image) {
  reopen();
  state_ = {};
  for (const auto& [name, data] : image) {
    state_.names[name] = std::make_shared<Inode>(Inode{++inodes_made_, data, data.size()});
  }
  state_.durable_names = state_.names;
}

void SimulatedDisk::cut_short(const std::string& name, size_t bytes) {
  Inode& inode = *state_.names.at(name);
  inode.data.resize(inode.data.size() - bytes);
  inode.synced = std::min(inode.synced, inode.data.size());
}

bool SimulatedDisk::flip_bit(const std::string& name) {
  const auto found = state_.names.find(name);
  if (found == state_.names.end() || found->second->data.empty()) return false;
  const auto bit = static_cast<std::byte>(1 << world_.below(8));
  world_.pick(found->second->data) ^= bit;
  return true;
}

void SimulatedDisk::make_unreadable(const std::string& name, size_t first, size_t end) {
  Inode& inode = *state_.names.at(name);
  inode.unreadable = {first, end};
  inode.spoilt_after = healings_;
}

void SimulatedDisk::spoil_a_block(const std::string& name) {
  const size_t size = state_.names.at(name)->data.size();
  if (size == 0) return;
  const size_t first = world_.below(size);
  make_unreadable(name, first, std::min(size, first + 16));
}

bool SimulatedDisk::is_readable(const std::string& name) const {
  const auto found = state_.names.find(name);
  return found == state_.names.end() || unreadable_part(*found->second).second == 0;
}

std::pair<size_t, size_t> SimulatedDisk::unreadable_part(const Inode& inode) const {
  return inode.spoilt_after == healings_ ? inode.unreadable : std::pair<size_t, size_t>();
}

Bytes SimulatedDisk::readable(const Inode& inode) const {
  Bytes bytes = inode.data;
  const auto [first, end] = unreadable_part(inode);
  for (size_t i = first; i < std::min(end, bytes.size()); ++i) bytes[i] = ~bytes[i];
  return bytes;
}

uint64_t SimulatedDisk::used_bytes() const {
  uint64_t total = 0;
  for (const auto& [name, inode] : state_.names)
    total += std::max(inode->data.size(), inode->reserved);
  return total;
}

uint64_t SimulatedDisk::room() const {
  return std::min(free_bytes(), quota - std::min(quota, used_bytes()));
}

void SimulatedDisk::crash_after(uint32_t changes, Task crash) {
  changes_left_ = changes;
  crash_ = std::move(crash);
}

void SimulatedDisk::reopen() {
  crash_ = nullptr;
  if (at_crash_) state_ = *std::exchange(at_crash_, std::nullopt);
}

void SimulatedDisk::count_change() {
  if (!crash_ || at_crash_ || changes_left_-- > 0) return;
  at_crash_ = copy_of_state();
  std::exchange(crash_, nullptr)();
}

SimulatedDisk::State SimulatedDisk::copy_of_state() const {
  State copy = state_;
  std::map<const Inode*, std::shared_ptr<Inode>> copies;
  const auto detach = [&](Names& names) {
    for (auto& [name, inode] : names) {
      if (inode)
        inode = copies.try_emplace(inode.get(), std::make_shared<Inode>(*inode)).first->second;
    }
  };
  detach(copy.names);
  detach(copy.durable_names);
  for (Names& change : copy.unsynced) detach(change);
  return copy;
}

SimulatedDisk::Lie::Kind SimulatedDisk::lie_about(const std::string& name) const {
  if (lie.kind == Lie::kNone || !name.starts_with(lie.prefix)) return Lie::kNone;
  const bool hides = lie.kind == Lie::kUnlisted || lie.kind == Lie::kHidden;
  if (hides && lie.seed != 0 && checksum(bytes_of(name), lie.seed) % 2 == 0) return Lie::kNone;
  return lie.share == 1 || world_.chance(lie.share) ? lie.kind : Lie::kNone;
}

uint64_t SimulatedDisk::shown_size(const Inode& inode, const std::string& name) const {
  const std::vector<size_t>& sizes = inode.synced_sizes;
  switch (lie_about(name)) {
    case Lie::kEmpty:
      return 0;
    case Lie::kHalved:
      return inode.data.size() / 2;
    case Lie::kOlderSize:
      return sizes.empty() ? 0 : sizes[lie.seed % sizes.size()];
    default:
      return inode.data.size();
  }
}

std::vector<std::string> SimulatedDisk::list() const {
  std::vector<std::string> listed = names();
  std::erase_if(listed, [this](const std::string& name) {
    const Lie::Kind kind = lie_about(name);
    return kind == Lie::kUnlisted || kind == Lie::kHidden;
  });
  return listed;
}

std::vector<std::string> SimulatedDisk::names() const {
  std::vector<std::string> names;
  for (const auto& [name, inode] : state_.names) names.push_back(name);
  for (size_t i = names.size(); i > 1; --i) std::swap(names[i - 1], names[world_.below(i)]);
  return names;
}

std::shared_ptr<File> SimulatedDisk::open(const std::string& name) {
  const auto found = state_.names.find(name);
  const Lie::Kind told = lie_about(name);
  if (found == state_.names.end() || misreading_of(name) == Misreading::kAbsent ||
      told == Lie::kHidden)
    throw CorruptData("there is no file " + name);
  if (told == Lie::kRefused) throw DiskFull("disk quota exceeded");
  check_inode(name);
  return std::make_shared<Handle>(*this, found->second, name);
}

std::shared_ptr<File> SimulatedDisk::create(const std::string& name) {
  change_names({{name, std::make_shared<Inode>(Inode{++inodes_made_})}});
  return std::make_shared<Handle>(*this, state_.names.at(name), name);
}

std::shared_ptr<File> SimulatedDisk::create_new(const std::string& name) {
  return state_.names.contains(name) ? nullptr : create(name);
}

void SimulatedDisk::rename(const std::string& from, const std::string& to) {
  const auto found = state_.names.find(from);
  if (found == state_.names.end()) throw DiskError("cannot rename " + from + ": no such file");
  change_names({{to, found->second}, {from, nullptr}});
}

void SimulatedDisk::remove(const std::string& name) {
  check_inode(name);
  change_names({{name, nullptr}});
}

void SimulatedDisk::check_inode(const std::string& name) const {
  const auto found = state_.names.find(name);
  if (found != state_.names.end() && broken_.contains(found->second))
    throw DiskFault("input/output error");
}

void SimulatedDisk::sync_names() {
  count_change();
  if (failing_syncs) throw DiskFault("input/output error");
  state_.durable_names = state_.names;
  state_.unsynced.clear();
}

void SimulatedDisk::change_names(Names change) {
  count_change();
  apply(change, state_.names);
  state_.unsynced.push_back(std::move(change));
}

void SimulatedDisk::apply(const Names& change, Names& names) {
  for (const auto& [name, inode] : change) {
    names.erase(name);
    if (inode) names[name] = inode;
  }
}

}  // namespace quorra::simulated
