#pragma once

#include <filesystem>
#include <string>

namespace quorra::cluster {

// etcd's own files, in the folder `data` of a member's directory. etcd relies on locks, which may
// be dropped or local to each machine. So it reaches its files through a link that is named after
// this process, and a successor fences it from outside. Use it only while that directory's Disk is
// open. Throws DiskError.
class MemberData {
 public:
  static constexpr char kName[] = "data";

  // Removes every earlier link. If the etcd that had one may only be frozen, its files are replaced
  // by copies, or else dropped, so that what it has open is no longer what is used.
  explicit MemberData(std::filesystem::path directory);
  MemberData(const MemberData&) = delete;
  ~MemberData();

  // Makes the folder and the link if need be, and returns the link's name.
  std::string open() const;
  void wipe() const;

 private:
  void replace_by_copies() const;

  const std::filesystem::path directory_;
  const std::filesystem::path link_;
};

}  // namespace quorra::cluster
