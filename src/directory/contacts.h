#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "wire/leader_link.h"

namespace quorra {

// The coordinators, as files in the study's directory. Each coordinator writes its own file, and
// anyone who hears of others writes `learnt`. A line is an address, then an HTTP URL if known.
// Every call reads the directory afresh. Thread-safe, and safe with any number of processes.
class FileContacts : public Contacts {
 public:
  explicit FileContacts(const std::filesystem::path& study_path);

  std::vector<Address> coordinators() override;
  // Writes only if the directory lacks one of them, which is rare if the hosts share it.
  void learn(const std::vector<Address>& coordinators) override;

  // Some may be dead, and only one leads.
  std::vector<std::string> urls() const;
  // Throws UserError.
  void announce(const std::string& name, const Address& address, const std::string& url);
  void withdraw(const std::string& name);

 private:
  std::vector<std::string> column(size_t index) const;

  std::filesystem::path folder_;
};

}  // namespace quorra
