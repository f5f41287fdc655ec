#pragma once

#include <map>
#include <optional>
#include <set>

#include "platform/env/disk.h"
#include "simulated/world.h"

namespace quorra::simulated {

// A directory in memory that promises no more than Disk does. Killing a process leaves it as it is.
class SimulatedDisk final : public Disk {
 public:
  // Every file's name and contents.
  using Image = std::map<std::string, Bytes>;

  explicit SimulatedDisk(World& world) : world_(world) {}

  // Each unsynced creation, rename and removal may or may not have happened. The unsynced end of
  // each file is kept, dropped, cut short or left with a hole. What was written over synced bytes
  // is undone, wholly or in part, or is kept.
  void cut_power();
  // What a reader would see now. In both images, bytes that cannot be read are wrong ones.
  Image image() const;
  // What is certain to survive a power cut.
  Image durable_image() const;
  // An old disk, or with {} an empty one.
  void restore(const Image& image);
  // False if there is no such file, or it is empty.
  bool flip_bit(const std::string& name);
  // The file loses its last bytes, even for those who have it open.
  void cut_short(const std::string& name, size_t bytes);
  uint64_t used_bytes() const;
  uint64_t bytes_read = 0;

  // Appends beyond this write what fits and throw.
  uint64_t capacity = UINT64_MAX;
  uint64_t quota = UINT64_MAX;    // like the capacity, but free_bytes() does not show it
  Time refused_at = Time::min();  // the last write that had no room
  // While set, syncs throw. What they should have stored stays readable until drop_cache() or a
  // power cut, even if a later sync through another handle succeeds.
  bool failing_syncs = false;
  // Reads of the file that now has this name fail, until heal().
  void make_unreadable(const std::string& name) { make_unreadable(name, 0, SIZE_MAX); }
  void make_unreadable(const std::string& name, size_t first, size_t end);
  // Likewise, but only those that touch a few of its present bytes.
  void spoil_a_block(const std::string& name);
  bool is_readable(const std::string& name) const;
  // It cannot even be opened, examined, synced or removed, until heal().
  void break_inode(const std::string& name) { broken_.insert(state_.names.at(name)); }
  void heal() {
    ++healings_;
    broken_.clear();
  }
  // While it is set, every file whose name begins so is misread, though no byte on the disk is
  // wrong.
  enum class Misreading { kNone, kError, kShort, kZeros, kWrongByte, kAbsent };
  static constexpr Misreading kMisreadings[] = {Misreading::kError, Misreading::kShort,
                                                Misreading::kZeros, Misreading::kWrongByte,
                                                Misreading::kAbsent};
  Misreading misreading = Misreading::kNone;
  std::string misread_prefix;
  // While it is set, it strikes so many of the calls about files whose names begin so. The files
  // themselves stay as they are.
  struct Lie {
    enum Kind {
      kNone,
      kEmpty,      // a file seems so
      kHalved,     // or to have half its size
      kOlderSize,  // or the size that it had at some earlier sync
      kUnlisted,   // half of the files are left out of listings
      kHidden,     // and cannot be opened either
      kRefused,    // no file can be opened, for lack of room
    };
    static constexpr Kind kKinds[] = {kEmpty, kHalved, kOlderSize, kUnlisted, kHidden, kRefused};
    Kind kind = kNone;
    std::string prefix;
    double share = 1;
    uint64_t seed = 0;  // chooses the sizes and the files; 0 for the first size, and all files
  };
  Lie lie;
  // Like list(), but it never lies.
  std::vector<std::string> names() const;
  // While set, syncs of a file with new contents fail as failing_syncs does, for lack of room.
  bool full_at_sync = false;
  // The kind of file system. NFS cannot set room aside, and ZFS also needs room to overwrite.
  bool can_reserve = true;
  bool copies_on_write = false;
  bool late_writes = false;  // what may_get_late_writes() says, as after a real reboot

  // Calls `crash` after `changes` more changes, halfway through the next. It should end the
  // process. Whatever is then still done to the disk is undone by reopen() or cut_power().
  void crash_after(uint32_t changes, Task crash);
  // Call between one process and the next. Also calls off a crash that has not come.
  void reopen();

  bool may_get_late_writes() const override { return late_writes; }
  std::vector<std::string> list() const override;
  uint64_t free_bytes() const override { return capacity - std::min(capacity, used_bytes()); }
  std::shared_ptr<File> open(const std::string& name) override;
  std::shared_ptr<File> create(const std::string& name) override;
  std::shared_ptr<File> create_new(const std::string& name) override;
  void rename(const std::string& from, const std::string& to) override;
  void remove(const std::string& name) override;
  void sync_names() override;

 private:
  class Handle;
  // Where synced bytes were overwritten, and what they were. The oldest comes first.
  using Undo = std::vector<std::pair<size_t, Bytes>>;
  struct Inode {
    uint64_t number = 0;
    Bytes data;
    size_t synced = 0;
    size_t reserved = 0;  // the size that it can reach without more room
    std::vector<std::pair<size_t, size_t>> never_stored;  // ranges whose sync failed
    Undo unsynced_changes, lost_changes;                  // the sync of the latter failed
    std::pair<size_t, size_t> unreadable;
    uint64_t spoilt_after = 0;  // this many healings
    std::vector<size_t> synced_sizes;
    void drop_cache();
    void undo(const Undo& changes);
  };
  using Names = std::map<std::string, std::shared_ptr<Inode>>;
  struct State {
    Names names;
    Names durable_names;
    std::vector<Names> unsynced;  // each one atomic; a null inode removes the name
  };

  uint64_t room() const;
  Misreading misreading_of(const std::string& name) const {
    return name.starts_with(misread_prefix) ? misreading : Misreading::kNone;
  }
  Lie::Kind lie_about(const std::string& name) const;
  uint64_t shown_size(const Inode& inode, const std::string& name) const;
  void check_inode(const std::string& name) const;

  std::pair<size_t, size_t> unreadable_part(const Inode& inode) const;
  Bytes readable(const Inode& inode) const;
  static void apply(const Names& change, Names& names);
  void change_names(Names change);
  void count_change();
  State copy_of_state() const;
  void tear(Inode& inode);

  World& world_;
  State state_;
  uint64_t inodes_made_ = 0;
  uint64_t healings_ = 0;
  std::set<std::shared_ptr<Inode>> broken_;
  std::optional<State> at_crash_;
  uint32_t changes_left_ = 0;
  Task crash_;
};

}  // namespace quorra::simulated
