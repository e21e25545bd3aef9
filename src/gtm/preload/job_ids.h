#pragma once

// Whether this process may hold a lock on the file of jobs, which closing any descriptor of that would drop.
__attribute__((visibility("hidden"))) extern int is_attached;
