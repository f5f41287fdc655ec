#include "launcher/files/nfs_caches.h"

#include <fmt/core.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <map>
#include <sstream>

#include "platform/os/files.h"
#include "platform/os/held_folder.h"

namespace quorra::launcher {

// Each cache has a device number. One server may have several addresses, so those are not compared.
bool has_a_second_cache(const std::filesystem::path& folder) {
  std::istringstream volumes(read_file("/proc/fs/nfsfs/volumes").value_or(""));
  std::map<std::string, std::string> exports;  // by device
  std::map<std::string, size_t> caches;        // by export
  for (std::string line; std::getline(volumes, line);) {
    std::string version, server, port, device, id;
    std::istringstream(line) >> version >> server >> port >> device >> id;
    if (version == "v4" && exports.emplace(device, id).second) ++caches[id];
  }
  if (exports.empty()) return false;
  struct stat status {};
  if (::stat(reach(folder).c_str(), &status) != 0) throw FileError("examine", folder, errno);
  return caches[exports[fmt::format("{}:{}", major(status.st_dev), minor(status.st_dev))]] > 1;
}

}  // namespace quorra::launcher
