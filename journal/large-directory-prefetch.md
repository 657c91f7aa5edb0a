# Prefetching in a directory of a million entries

## The problem

Above 65,536 entries, `ls -l` took 1.1 to 2.1 requests per entry instead of 0.02. The client cannot cache such a listing, and a prefetch granted attributes but no names. So each lookup missed, also right after its window was fetched.

GNU `rm -r` has a second problem. It reads 100,000 entries at a time and sorts them by inode number, so a window that starts at the missed name mostly overlaps earlier ones. The policy took those misses for a useless prefetch, and stopped.

## The change

- A prefetch in a directory of several pages also grants its names.
- Windows are fixed ranges of cookies, with 256 entries on average. Each is fetched once in any order of visits, as long as the cache holds the range in use.

| Requests per entry, through one mount | 10,000 entries | Larger |
| --- | --- | --- |
| `ls -l` | 0.015 | 0.007 at 150,000 |
| `rm -r`, with the removal itself | 1.012 | 1.012 at 80,000 |

The host was overloaded, so the times say little. Neither was slower per entry in the larger directory.
