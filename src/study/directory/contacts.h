#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "platform/env/contacts.h"

namespace quorra::study {

// The coordinators, as files in the study's directory. Supervisors write a file for each, and
// anyone who hears the leader's list writes `learnt`. A line is an address, then an HTTP URL if
// known. Every call reads the directory afresh. Thread-safe, and safe with any number of processes.
class FileContacts : public Contacts {
 public:
  explicit FileContacts(const std::filesystem::path& study_path);

  std::vector<Address> coordinators() override;
  // Writes only if the list has changed.
  void learn(const std::vector<Address>& coordinators) override;

  // In the same order. Some may be dead, and only one leads.
  std::vector<std::string> urls() const;
  // Throws UserError.
  void announce(const std::string& name, const Address& address, const std::string& url);
  void withdraw(const std::string& name);

  // Where solvers call in place of any server, if anywhere. Supervisors write that to `relays`.
  std::vector<Address> relays() const;
  // Throws UserError.
  void announce_relays(const std::vector<Address>& relays);

 private:
  struct Contact {
    Address address;
    std::string url;
  };
  std::vector<Contact> read() const;
  void write(const std::string& name, const std::string& lines);

  std::filesystem::path folder_;
};

}  // namespace quorra::study
