#pragma once

#include <chrono>
#include <string>

#include "net/tls/tls.h"
#include "wire/transport.h"

// Makes a cluster's certificates. Files are replaced atomically; failures are std::runtime_error.
namespace larch::net {

struct AuthorityFiles {
  std::filesystem::path certificate;
  std::filesystem::path key;
};

// Makes a key unless there is one. So a renewed authority vouches for all that the old one did.
void make_authority(const AuthorityFiles& files, std::chrono::days life);

// Drawn at random with the first authority, and kept by each that replaces it.
std::string cluster_id_of(const std::filesystem::path& authority_certificate);

// The name in the certificate, whatever its file is called.
std::string name_in(const std::filesystem::path& certificate);
std::string rights_in(const std::filesystem::path& certificate);

std::chrono::system_clock::time_point issue_time_of(const std::filesystem::path& certificate);

void issue_certificate(const AuthorityFiles& authority, wire::Role role, const std::string& name,
                       std::chrono::days life, const std::filesystem::path& identity,
                       const std::string& rights = {});

}  // namespace larch::net
