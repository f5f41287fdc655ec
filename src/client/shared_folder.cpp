#include "client/shared_folder.h"

#include <fcntl.h>

#include "platform/os/descriptor_limit.h"
#include "platform/os/files.h"
#include "platform/os/held_folder.h"
#include "platform/os/os_file.h"

namespace quorra::client {
namespace {

class SharedFolder final : public Disk {
 public:
  explicit SharedFolder(std::filesystem::path folder) : folder_(std::move(folder)) {}

  std::vector<std::string> list() const override {
    std::vector<std::string> names;
    for (const std::filesystem::path& file : list_folder(folder_)) names.push_back(file.filename());
    return names;
  }
  uint64_t free_bytes() const override { return std::filesystem::space(reach(folder_)).available; }
  std::shared_ptr<File> open(const std::string& name) override {
    if (!is_there_now(folder_ / name)) throw CorruptData(name + " is missing");
    return make_os_file(descriptor_of(name, O_RDONLY), folder_ / name);
  }
  std::shared_ptr<File> create(const std::string& name) override {
    remove(name);
    if (std::shared_ptr<File> file = create_new(name)) return file;
    throw_disk_error("open", folder_ / name, EEXIST);
  }
  std::shared_ptr<File> create_new(const std::string& name) override {
    if (!make_folder(folder_)) throw_disk_error("create", folder_, errno);
    Descriptor file(open_file((folder_ / name).c_str(), O_RDWR | O_CREAT | O_EXCL, 0600));
    if (!file && errno != EEXIST) throw_disk_error("open", folder_ / name, errno);
    return file ? make_os_file(std::move(file), folder_ / name) : nullptr;
  }
  void rename(const std::string& from, const std::string& to) override {
    if (::rename(reach(folder_ / from).c_str(), reach(folder_ / to).c_str()) != 0)
      throw_disk_error("rename", folder_ / from, errno);
  }
  void remove(const std::string& name) override { remove_file(folder_ / name); }
  void sync_names() override {
    const Descriptor folder = descriptor_of(".", O_RDONLY);
    if (::fsync(folder.get()) != 0 && errno != EINVAL) throw_disk_error("sync", folder_, errno);
  }

 private:
  Descriptor descriptor_of(const std::string& name, int flags) const {
    Descriptor descriptor(open_file((folder_ / name).c_str(), flags, 0600));
    if (!descriptor) throw_disk_error("open", folder_ / name, errno);
    return descriptor;
  }

  const std::filesystem::path folder_;
};

}  // namespace

std::shared_ptr<Disk> open_shared_folder(const std::filesystem::path& folder) {
  return std::make_shared<SharedFolder>(folder);
}

}  // namespace quorra::client
