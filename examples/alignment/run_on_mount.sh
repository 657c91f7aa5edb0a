#!/usr/bin/env bash
# Usage: run_on_mount.sh SUBMIT_MOUNT JOB_MOUNT... JOB_NUMBER JOB_SCRIPT
# A scheduler for `snakemake --cluster-sync` that stands in for a compute cluster. It runs the job
# through one of the JOB_MOUNTs, in rotation, instead of the SUBMIT_MOUNT on which Snakemake runs.
set -euo pipefail

if (($# < 4)); then
  echo "usage: $0 SUBMIT_MOUNT JOB_MOUNT... JOB_NUMBER JOB_SCRIPT" >&2
  exit 2
fi
submit_mount=$1
job_mounts=("${@:2:$#-3}")
job_number=${*: -2:1}
job_script=${*: -1}

job_mount=${job_mounts[job_number % ${#job_mounts[@]}]}
echo "job $job_number runs on $job_mount" >&2
commands=$(<"${job_script/#"$submit_mount"/"$job_mount"}")
exec bash -c "${commands//"$submit_mount"/"$job_mount"}"
